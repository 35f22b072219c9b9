"""Open bugs in what cannot be sent to a task as it is."""

import pytest
from open_bugs import expect, known

from support import run_script

HEAD = """
import hopstep

def call(function):
    try:
        return hopstep.get(hopstep.remote(function).remote())
    except Exception as error:
        return type(error).__name__
"""


@pytest.fixture
def printed(shared_cluster, write_script):
    def run(script):
        return run_script(write_script(HEAD + script), cluster=shared_cluster).stdout.strip()

    return run


@known("a library's object that cannot be pickled is the one that the worker's import made")
def test_a_task_has_a_modules_hash_as_the_client_has_fed_it(printed, write_script):
    write_script("import hashlib\nSEEN = hashlib.sha256()\n", "audit.py")
    script = """
import audit
audit.SEEN.update(b"order 17")
print(call(lambda: audit.SEEN.hexdigest()) == audit.SEEN.hexdigest())
"""
    expect(printed(script), "True")
