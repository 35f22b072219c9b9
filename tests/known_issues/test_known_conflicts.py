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


LOGS = "import logging\nlog = logging.getLogger('app')\ndef f(): log.info('4111')"


@known("only levels and handlers travel, and a launch does not watch a handler")
@pytest.mark.parametrize(
    "change",
    [
        "m.log.addFilter(lambda it: False)",
        "m.log.propagate = False",
        "call(m.f)\nlogging.root.handlers[0].setLevel('ERROR')",
    ],
    ids=["filter", "propagate", "handler"],
)
def test_a_log_file_gets_no_record_that_the_script_has_kept_from_it(compare, change):
    start = "import logging\nlogging.basicConfig(filename='rows', level='INFO')\n"
    compare(f"{start}{change}\ncall(m.f)\nprint(open('rows').read())", LOGS)


@known("a statement that overwrites rows is not checked")
def test_a_repeated_set_up_does_not_overwrite_the_clients_row(compare):
    module = """
import functools, sqlite3
@functools.cache
def db():
    it = sqlite3.connect('rows', isolation_level=None)
    it.execute('create table if not exists stock(item primary key, count)')
    it.execute('insert or replace into stock values (1, 0)')
    return it
def count(): return db().execute('select count from stock').fetchone()"""
    script = """
m.db().execute('update stock set count = 50')
try: call(m.count)
except hopstep.exceptions.StateError: pass
print(m.count())"""
    compare(script, module)


@known("a worker sets the client's variables before it imports any library")
def test_a_library_does_not_see_a_variable_that_was_set_after_its_import(compare):
    module = (
        "import os, zoneinfo\nos.environ['PYTHONTZPATH'] = '/late'\n"
        "def f(): return '/late' in zoneinfo.TZPATH"
    )
    compare("print(call(m.f))", module)
