"""A client's first launches, from several threads at once."""

import pytest

from support import run_script

MODULES = 12
# Parsing it warns. A launch parses it, since it assigns below an imported name.
MODULE = """
import csv
def tune():
    csv.excel.delimiter = "\\d"
""" + "".join(f"def f{it}(): return [{it}, ({it}, {{{it}: {it}}})]\n" for it in range(100))

SCRIPT = """
import gc, threading, time, warnings
from concurrent.futures import ThreadPoolExecutor
import hopstep

with warnings.catch_warnings(action="ignore"):
    import {modules}

hopstep.init()
warnings.simplefilter("error")
filters, together = warnings.filters[:], threading.Barrier(6)

def is_strict():
    try:
        warnings.warn("stale price")
    except UserWarning:
        return True
    return False

def launch(depth):
    # Python's count of a tree's depth starts from the thread's.
    if depth:
        return launch(depth - 1)
    together.wait()
    return hopstep.remote(is_strict).remote()

{set_up}
with ThreadPoolExecutor(6) as pool:
    refs = list(pool.map(launch, range(6)))
gc.callbacks.clear()
print(warnings.filters == filters, is_strict(), hopstep.get(refs) == [True] * 6)
"""


@pytest.mark.parametrize(
    "set_up",
    [
        # As a finalizer does that closes a file.
        pytest.param("gc.callbacks.append(lambda *_: time.sleep(0.001))", id="collections wait"),
        pytest.param("gc.disable(); import sys; sys.setswitchinterval(1e-5)", id="none run"),
    ],
)
def test_first_launches_from_threads_succeed_and_keep_the_warning_filters(
    shared_cluster, write_script, set_up
):
    names = [f"tariff{it}" for it in range(MODULES)]
    for name in names:
        write_script(f"NAME = {name!r}\n{MODULE}", f"{name}.py")
    script = write_script(SCRIPT.format(modules=", ".join(names), set_up=set_up))
    assert run_script(script, cluster=shared_cluster).stdout == "True True True\n"


def test_no_collector_meets_a_half_made_remote_function(write_script):
    """Only an optimised build crashes on one, so the other thread also looks at what it finds."""
    script = """
        import gc, threading, hopstep

        def price():
            pass

        def collect():
            while not is_made.is_set():
                gc.collect()
                found.update(repr(it)[:20] for it in gc.get_objects() if type(it) is kind)

        kind, found, is_made = hopstep._core.RemoteFunction, set(), threading.Event()
        # Copying this name outlasts the switch interval, so the other thread's turn is due.
        price.__name__ = "f" * 50_000_000
        gc.freeze()
        (thread := threading.Thread(target=collect)).start()
        hopstep.remote(price)
        is_made.set()
        thread.join()
        print(found - {"<remote function fff"})
    """
    for _ in range(3):
        assert run_script(write_script(script)).stdout == "set()\n"


def test_threads_launch_beside_a_modules_open_database(shared_cluster, write_script):
    module = """
        import sqlite3
        VERSION, _db = 0, None
        def version():
            global _db
            if _db is None:
                _db = sqlite3.connect(__file__ + ".db", check_same_thread=False)
            return _db.execute("select ?", [VERSION]).fetchone()[0]
    """
    script = """
        from concurrent.futures import ThreadPoolExecutor
        import hopstep, store
        store.version()
        version = hopstep.remote(store.version)
        with ThreadPoolExecutor(8) as pool:
            for store.VERSION in range(10):
                refs = list(pool.map(lambda _: version.remote(), range(8)))
        print(set(hopstep.get(refs)))
    """
    write_script(module, "store.py")
    assert run_script(write_script(script), cluster=shared_cluster).stdout == "{9}\n"


def test_a_marker_that_two_threads_send_first_is_one_object(shared_cluster, write_script):
    script = """
        import threading, time
        from concurrent.futures import ThreadPoolExecutor
        import hopstep
        MISSING = object()
        is_missing = hopstep.remote(lambda it: it is MISSING)
        hopstep.init()

        def dawdle(frame, event, _):
            if event == "call" and frame.f_code.co_name == "_enter":
                time.sleep(delays.pop() if delays else 0)

        # Each finds it new, and the second names it once the first has sent it.
        delays = [1, 0.3]
        threading.setprofile(dawdle)
        with ThreadPoolExecutor(2) as pool:
            refs = list(pool.map(is_missing.remote, [MISSING] * 2))
        print(hopstep.get([*refs, is_missing.remote(MISSING)]))
    """
    assert run_script(write_script(script), cluster=shared_cluster).stdout == "[True, True, True]\n"


DRAWS = """
import random, threading, time
from concurrent.futures import ThreadPoolExecutor
import hopstep, sim

class Slow:
    # As a data frame is to pickle.
    def __reduce__(self):
        time.sleep(0.2)
        return int, ()

def dawdle(frame, event, _):
    # As the system may, when it is asked for a seed.
    if event == "call" and frame.f_code.co_name == "getrandbits":
        time.sleep(0.05)
    # Threads come to each step at different times.
    elif event == "call" and frame.f_code.co_name in ("reader", "persistent_id"):
        time.sleep(random.random() / 500)

def launch(_):
    together.wait()
    return draw.remote({arguments})

draw, together = hopstep.remote(max_calls=1)({function}), threading.Barrier(6)
hopstep.init()
threading.setprofile(dawdle)
with ThreadPoolExecutor(6) as pool:
    print(len(set(hopstep.get(list(pool.map(launch, range(6)))))))
"""


@pytest.mark.parametrize(
    ("function", "arguments"),
    [
        pytest.param("sim.draw", "", id="module's"),
        pytest.param("sim.draw_from_list", "", id="in a list"),
        pytest.param("lambda it, _: it.random()", "sim.RNG, Slow()", id="argument"),
    ],
)
def test_tasks_from_several_threads_draw_different_numbers(
    shared_cluster, write_script, function, arguments
):
    module = """
        import numpy
        RNG, STREAMS = numpy.random.default_rng(), [numpy.random.default_rng()]
        def draw(): return RNG.random()
        def draw_from_list(): return STREAMS[0].random()
    """
    write_script(module, "sim.py")
    script = write_script(DRAWS.format(function=function, arguments=arguments))
    assert run_script(script, cluster=shared_cluster).stdout == "6\n"


def test_a_launch_holds_no_seed_while_another_thread_could_run(shared_cluster, write_script):
    module = """
        import numpy
        STREAMS = [numpy.random.default_rng()]
        def draw(): return STREAMS[0].random()
    """
    script = """
        import sys, hopstep, sim
        hopstep.init()
        sequence, holders = sim.STREAMS[0].bit_generator.seed_seq, set()
        def count(frame, event, _):
            if event == "call":
                holders.add(sys.getrefcount(sequence.entropy))
        sys.setprofile(count)
        hopstep.remote(sim.draw).remote()
        print(len(holders))
    """
    write_script(module, "sim.py")
    assert run_script(write_script(script), cluster=shared_cluster).stdout == "1\n"
