"""Open bugs: a `StateError` that is needless, or a silent difference from the plain call."""

import pytest
from open_bugs import expect, known

from support import run_script

HEAD = """
import os, sys, hopstep
os.chdir(os.path.dirname(__file__))
PLAIN = "plain" in sys.argv

def call(function, *args):
    return function(*args) if PLAIN else hopstep.get(hopstep.remote(function).remote(*args))
"""


@pytest.fixture
def compare(shared_cluster, write_script):
    def compare(script, module):
        write_script(module + "\n", "m.py")
        path, said = write_script(f"{HEAD}import m\n{script}\n"), []
        for args in ["plain"], []:
            path.with_name("rows").unlink(missing_ok=True)
            done = run_script(path, *args, cluster=shared_cluster, check=bool(args))
            assert not done.returncode or "StateError" in done.stderr
            said.append("StateError" if done.returncode else done.stdout)
        expect(said[1], said[0])

    return compare


@known("what may be a change, or a set-up, is taken for one")
@pytest.mark.parametrize(
    ("script", "module"),
    [
        (
            "m.prices().to_csv('rows')\nprint(call(m.f))",
            "import functools, pandas\n@functools.cache\n"
            "def prices(): return pandas.Series([1])\ndef f(): return prices().sum()",
        ),
        (
            "m.save('queued')\ncall(m.save, 'done')\nprint(open('rows').read())",
            "def save(text):\n    if text:\n        with open('rows', 'w') as it: it.write(text)",
        ),
        (
            "m.rate()\nm.QUIET = 2\nprint(call(lambda: m.rate()))",
            "import functools\nQUIET = 1\n@functools.cache\n"
            "def rate():\n    if not QUIET: print('loading')\n    return 5",
        ),
    ],
    ids=["method", "file", "setting"],
)
def test_a_harmless_program_gets_no_state_error(compare, script, module):
    compare(script, module)
