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
