"""Open bugs: a task differs from the plain call, with no error."""

import sys

import pytest
from open_bugs import expect, known

from support import run_script

HEAD = """
import os, sys, hopstep, m
PLAIN = "plain" in sys.argv

def call(function, *args):
    return function(*args) if PLAIN else hopstep.get(hopstep.remote(function).remote(*args))
"""


@pytest.fixture
def compare(shared_cluster, write_script):
    def compare(script, module):
        write_script(module + "\n", "m.py")
        path = write_script(f"{HEAD}{script}\n")
        plain = run_script(path, "plain", cluster=shared_cluster).stdout
        done = run_script(path, cluster=shared_cluster, check=False)
        assert not done.returncode or "StateError" in done.stderr
        expect("StateError" if done.returncode else done.stdout, plain, "StateError")

    return compare


@known("only the program's own settings are checked against a cache")
def test_a_cache_keeps_the_value_that_a_librarys_option_had(compare):
    module = """
import calendar, functools
@functools.cache
def first_day(): return calendar.firstweekday()
def f(): return first_day()"""
    compare("import calendar\nm.first_day()\ncalendar.setfirstweekday(6)\nprint(call(m.f))", module)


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
    script = "import slow\nhopstep.share('m.ROWS')\nm.ROWS.append('client')\n"
    compare(script + "print(call(m.f, PLAIN))", module)


@known("a library's function is a patch only where the program's text assigns")
def test_a_patch_that_a_library_makes_travels(compare):
    script = "vars(m.shlex).update(quote=m.shlex.split)\nprint(call(m.f))"
    compare(script, "import shlex\ndef f(): return shlex.quote('a')")


@known("a counter raises only if its numbers are returned")
def test_no_worker_gives_a_database_an_id_that_the_client_has(compare):
    module = """
import sqlite3
PATH, last = __file__ + '.db', 0
def add():
    global last
    last += 1
    with sqlite3.connect(PATH) as db: db.execute('insert into t values (?)', [last])"""
    script = "db = m.sqlite3.connect(m.PATH)\n"
    script += "db.executescript('drop table if exists t; create table t (id)')\n"
    compare(script + "m.add(), call(m.add), print(*db.execute('select id from t'))", module)


@known("a stand-in raises only when it is used")
def test_a_result_holds_no_stand_in(compare):
    script = "m.ROWS = (it for it in [1])\nprint(type(call(m.f)[0]).__name__)"
    compare(script, "ROWS = None\ndef f(): return [ROWS]")


@known("a class whose definition has been edited is another class")
def test_an_edited_script_knows_its_class_in_a_saved_result(shared_cluster, write_script):
    script = """
import dataclasses, hopstep
@dataclasses.dataclass
class Quote:
    total: int
    def fee(self): return {}
print(hopstep.submit(lambda: Quote(6), key=__file__).result() == Quote(6))
"""
    for fee in 1, 2:
        done = run_script(write_script(script.format(fee)), cluster=shared_cluster)
    expect(done.stdout, "True\n")


@pytest.mark.skipif(sys.version_info < (3, 15), reason="`lazy import` is new in 3.15")
@known("a function that `lazy from` has bound, and that nothing has read yet, is not followed")
def test_a_change_behind_a_lazy_import_reaches_a_task(compare, write_script):
    write_script("RATE = 7\ndef rate(): return RATE\n", "rates.py")
    module = "lazy from rates import rate\ndef price(km): return km * rate()"
    compare("import rates\nrates.RATE = 9\nprint(call(m.price, 2))", module)
