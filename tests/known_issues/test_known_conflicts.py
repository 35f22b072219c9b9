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
    def compare(script, module, *also_right):
        write_script(module + "\n", "m.py")
        path, said = write_script(f"{HEAD}import m\n{script}\n"), []
        for args in ["plain"], []:
            path.with_name("rows").unlink(missing_ok=True)
            done = run_script(path, *args, cluster=shared_cluster, check=bool(args))
            assert not done.returncode or "StateError" in done.stderr
            said.append("StateError" if done.returncode else done.stdout)
        expect(said[1], said[0], *also_right)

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


@known("a launch does not look inside a filter")
def test_a_log_filter_has_what_the_script_put_in_it_after_a_launch(compare):
    script = """
import logging
logging.basicConfig(filename='rows', level='INFO')
m.log.addFilter(only := logging.Filter('app'))
call(m.f)
only.name = 'web'
call(m.f)
print(open('rows').read())"""
    compare(script, "import logging\nlog = logging.getLogger('app')\ndef f(): log.info('4111')")


@known("only the program's own settings are checked against a cache")
def test_a_cache_keeps_the_value_that_a_librarys_option_had(compare):
    module = """
import calendar, functools
@functools.cache
def first_day(): return calendar.firstweekday()
def f(): return first_day()"""
    script = "import calendar\nm.first_day()\ncalendar.setfirstweekday(6)\nprint(call(m.f))"
    compare(script, module, "StateError")


@known("a late import puts shared places back, and cannot tell whose a change was")
def test_a_late_import_keeps_another_threads_change_to_a_shared_place(compare, write_script):
    write_script(
        "import m, sys\nfor it in getattr(sys, 'meeting', ()):\n    it.wait()\n", "slow.py"
    )
    module = """
import sys, threading
ROWS = []
def add():
    sys.meeting[0].wait()
    ROWS.append("thread")
    sys.meeting[1].wait()
def f(is_imported):
    sys.meeting = threading.Barrier(2), threading.Barrier(2)
    threading.Thread(target=add).start()
    import slow
    for it in sys.meeting * is_imported:
        it.wait()
    return ROWS"""
    script = (
        "import slow\nhopstep.share('m.ROWS')\nm.ROWS.append('client')\nprint(call(m.f, PLAIN))"
    )
    compare(script, module, "StateError")
