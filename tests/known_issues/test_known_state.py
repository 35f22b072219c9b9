"""Module state that a task does not get. Each program should print what plain calls do."""

import pytest

from support import run_script

HEAD = """
import os, sys
sys.dont_write_bytecode = True
import hopstep, m

def call(function, **options):
    if "plain" in sys.argv:
        return function()
    return hopstep.get(hopstep.remote(function).options(**options).remote())
"""


def known(name, reason, script, module, **more):
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(script, {"m": module, **more}, id=name, marks=mark)


PROGRAMS = [
    known(
        "variable that is first set after an import",
        "a worker's import has each variable that the client had not set by then",
        "os.environ['TABLE'] = 'south'\n"
        "print(call(lambda: m.DB.execute('select name from sqlite_master').fetchall()))",
        "import os, sqlite3\nDB, name = sqlite3.connect(''), os.getenv('TABLE', 'north')\n"
        "DB.execute(f'create table {name} (x)')",
    ),
    known(
        "key that is an address",
        "an id() travels as the number that it is in the client, unless it is plainly a key",
        "print(call(lambda: m.NAMES.get((id(m.ONE), 'name'))))",
        "ONE = []\nNAMES = {(id(ONE), 'name'): 'one'}",
    ),
    known(
        "table that is used by address and by its keys",
        "its keys stay the client's addresses",
        "print(call(lambda: (m.NAMES.get(id(m.ONE)), len([*m.NAMES]))))",
        "ONE = []\nNAMES = {id(ONE): 'one'}",
    ),
    known(
        "later deque that a thread changes",
        "it is pickled item by item, and the thread has its turn between two",
        "m.RECENT['a'] = m.deque([m.Key(), m.Key()], 2)\n"
        "try: print(call(lambda: len(m.RECENT['a'])))\nexcept RuntimeError: print('failed')",
        "import threading\nfrom collections import deque\nRECENT = {}\nclass Key:\n"
        "    def __getstate__(self):\n"
        "        (it := threading.Thread(target=RECENT['a'].rotate)).start(), it.join()",
    ),
    known(
        "object that a launch could reach",
        "the watch holds it until the next launch",
        "call(lambda: m.ONE is None)\nm.ONE = None\nprint('after', flush=True)",
        "import os\nclass A:\n    def __del__(self):\n"
        "        if 'RATE' in os.environ:\n            print('ended')\nONE = A()",
    ),
]


@pytest.mark.parametrize(("script", "modules"), PROGRAMS)
def test_tasks_give_what_plain_calls_give(make_cluster, write_script, script, modules):
    for name, source in modules.items():
        write_script(source + "\n", f"{name}.py")
    path, cluster = write_script(HEAD + script), make_cluster(1, 1, connect=False)
    plain, got = (
        run_script(path, *args, cluster=cluster, env={"RATE": "7"}, check=False)
        for args in (["plain"], [])
    )
    plain.check_returncode()
    got.check_returncode()
    assert got.stdout == plain.stdout


@pytest.mark.xfail(strict=True, reason="the guard around a late import undoes every change")
def test_a_late_import_keeps_another_threads_work(make_cluster, write_script):
    write_script("import m, sys\nfor it in getattr(sys, 'meeting', ()):\n    it.wait()", "slow.py")
    module = """
import sys, threading
ROWS = []
def add():
    sys.meeting[0].wait()
    ROWS.append(1)
    sys.meeting[1].wait()
def f():
    sys.meeting = threading.Barrier(2), threading.Barrier(2)
    threading.Thread(target=add).start()
    import slow
    return ROWS
"""
    write_script(module, "m.py")
    script = write_script(HEAD + "import slow\nprint(call(m.f))")
    done = run_script(script, cluster=make_cluster(1, 1, connect=False), timeout=60)
    assert done.stdout == "[1]\n"


@pytest.mark.xfail(strict=True, reason="a nested import is filled as the outermost one ends")
def test_a_thread_finds_the_state_of_a_module_that_another_imports(make_cluster, write_script):
    write_script("DRY_RUN = False", "billing.py")
    write_script("import billing, m\nfor it in m.MEETING:\n    it.wait()", "slow.py")
    module = """
import threading
MEETING = []
def load():
    import slow
def f():
    MEETING.extend([threading.Barrier(2, timeout=30), threading.Barrier(2, timeout=30)])
    threading.Thread(target=load).start()
    MEETING[0].wait()
    import billing
    return billing.DRY_RUN, MEETING[1].wait()
"""
    write_script(module, "m.py")
    script = write_script(
        HEAD + "import billing, slow\nbilling.DRY_RUN = True\nprint(call(m.f)[0])"
    )
    done = run_script(script, cluster=make_cluster(1, 1, connect=False), timeout=90)
    assert done.stdout == "True\n"


@pytest.mark.xfail(strict=True, reason="no path of steps leads to a set's member or a dict's key")
def test_a_set_of_shipped_files_is_in_the_nodes_copy(make_cluster, write_script):
    write_script("import os\nHERE = os.path.dirname(__file__)\nALL = {HERE + '/a.csv'}", "m.py")
    script = "hopstep.init(runtime_env={'working_dir': m.HERE})\n"
    script += "print(call(lambda: m.HERE + '/a.csv' in m.ALL))"
    done = run_script(write_script(HEAD + script), cluster=make_cluster(1, 1, connect=False))
    assert done.stdout == "True\n"
