"""Open bugs: a task misses how far the client has come, or what it has since changed."""

import pytest
from open_bugs import expect, known

from support import run_script

HEAD = """
import hopstep, m
def call(f, *args):
    try: return hopstep.get(hopstep.remote(f).remote(*args))
    except hopstep.exceptions.StateError: print("StateError"), exit()
hopstep.init(num_cpus=1)
"""


@pytest.fixture
def run(write_script):
    def run(module, script):
        write_script(module, "m.py")
        return run_script(write_script(HEAD + script)).stdout.splitlines()[-1]

    return run


@known("each worker counts from where the client stands")
def test_no_two_workers_take_one_number_from_a_count(run):
    module = "import itertools\nIDS = itertools.count(1)\ndef take(): return next(IDS)"
    script = """
m.take()
take = hopstep.remote(max_calls=1)(m.take)
print(len({hopstep.get(take.remote()) for _ in range(2)}))
"""
    expect(run(module, script), "2")
