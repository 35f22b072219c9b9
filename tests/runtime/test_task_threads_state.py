"""State that is read or filled while another thread uses it."""

import pytest
from state_scripts import program, runner

run = pytest.fixture(runner)

BUSY = """
import collections, sys, threading, weakref
class Key:
    def __hash__(self):
        # Any Python code can give another thread its turn.
        if sys.turns and sys._getframe(1).f_code.co_name != "use":
            sys.turns -= 1
            (other := threading.Thread(target=use)).start()
            other.join()
        return 1
def use():
    LRU[key := Key()] = 1
    del LRU[key]
sys.turns, LRU = 0, collections.OrderedDict()
def f(): return [*dict.values(LRU)]
"""
ENUM = """
import enum, threading, time
from concurrent.futures import ThreadPoolExecutor
class Zone(enum.Enum):
    NORTH = 1
def dawdle(frame, event, called):
    if event == "c_call" and called is delattr:
        time.sleep(0.1)
def read(refs):
    threading.setprofile(dawdle)
    try:
        with ThreadPoolExecutor(3) as pool:
            return [*pool.map(lambda it: hopstep.get(it).name, refs)]
    finally:
        threading.setprofile(None)
"""
ROWS = """
import time
class Rate:
    def __setstate__(self, state):
        time.sleep(0.5)
    def __getstate__(self): return 1
RATES, ROWS = [], []
"""
IMPORTS = """
import time, north, south
from concurrent.futures import ThreadPoolExecutor
north.RATES.append(north.Rate())
def one():
    import north
    north.ROWS.append(len(north.RATES))
    return north.ROWS
def other():
    time.sleep(0.2)
    import south
    south.ROWS.append(len(south.RATES))
    return south.ROWS
def both():
    with ThreadPoolExecutor(2) as pool:
        return [it.result() for it in [pool.submit(one), pool.submit(other)]]
print(call(both))
"""
SAME = [
    program(
        "ordered dict that a thread changes",
        "import m\nm.LRU.update({m.Key(): at for at in range(3)})\nsys.turns = 9\nprint(call(m.f))",
        m=BUSY,
    ),
    program("modules that two threads import", IMPORTS, north=ROWS, south=ROWS),
]


@pytest.mark.parametrize(("script", "before", "modules"), SAME)
def test_tasks_give_what_plain_calls_give(run, script, before, modules):
    assert run(script, before, modules) == run(script, before, modules, "plain")


def test_a_tasks_threads_read_members_of_one_enum(run):
    script = ENUM + "print(call(read, [hopstep.put(Zone.NORTH) for _ in range(3)]))"
    assert run(script, "", {}) == "['NORTH', 'NORTH', 'NORTH']\n"


def test_a_module_that_patches_threading_has_the_clients_state(run):
    pytest.importorskip("gevent")
    module = "from gevent import monkey\nmonkey.patch_all()\nDRY = False\ndef f(): return DRY"
    assert run("import m\nm.DRY = True\nprint(call(m.f))", "", {"m": module}) == "True\n"


LATE = "import m, sys\nfor it in getattr(sys, 'meeting', ()):\n    it.wait()"


@pytest.mark.parametrize(
    ("write", "place"),
    [("ROWS.append(1)", "ROWS"), ("ONE.count += 1", "ONE.count"), ("COUNT += 1", "COUNT")],
)
def test_a_late_import_keeps_another_threads_work(run, write, place):
    module = f"""
import sys, threading
class Tally: pass
ROWS, COUNT, ONE = [], 0, Tally()
ONE.count = 0
def add():
    global COUNT
    sys.meeting[0].wait()
    {write}
    sys.meeting[1].wait()
def f():
    sys.meeting = threading.Barrier(2), threading.Barrier(2)
    threading.Thread(target=add).start()
    import slow
    return {place}
"""
    got = run("import m, slow\nprint(call(m.f))", "", {"m": module, "slow": LATE})
    assert got == ("[1]\n" if place == "ROWS" else "1\n")


NESTED = """
import sys, threading, time
from hopstep._modules import _guards
def load():
    import slow
def release(reader):
    while sys._current_frames()[reader.ident].f_code.co_name != "_initializing":
        time.sleep(0.01)
    sys.meeting[1].wait()
def f(is_released):
    sys.meeting = threading.Barrier(2), threading.Barrier(2)
    threading.Thread(target=load).start()
    sys.meeting[0].wait()
    if is_released:
        threading.Thread(target=release, args=[threading.current_thread()]).start()
    else:
        _guards.LONGEST_WAIT_SECONDS = 0.1
    import billing
    return billing.DRY_RUN, is_released or sys.meeting[1].wait()
"""


@pytest.mark.parametrize(("is_released", "outcome"), [(True, "True"), (False, "StateError")])
def test_a_thread_finds_the_state_of_a_module_that_another_imports(run, is_released, outcome):
    """If the import waits for that thread, it cannot."""
    script = "import billing, m, slow\nbilling.DRY_RUN = True\n"
    script += f"try: print(call(m.f, {is_released})[0])\n"
    script += "except hopstep.exceptions.StateError: print('StateError')"
    modules = {"m": NESTED, "billing": "DRY_RUN = False", "slow": "import billing\n" + LATE}
    assert run(script, "", modules) == outcome + "\n"
