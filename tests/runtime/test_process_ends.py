"""Done-callbacks as a client or a worker ends."""

import pytest

from support import run_script

HELD_OPEN = """
import sys, threading, time, hopstep

def spin(*_):
    has_begun.set()
    while True:
        time.sleep(0.001)

class Slow:
    # Python's end stays open, so the other thread wakes in it.
    def __del__(self, sleep=time.sleep):
        sleep(0.5)

has_begun, sys.modules["slow"] = threading.Event(), Slow()
"""
BUSY = {
    "callback": "hopstep.remote(time.sleep).remote(600).future().add_done_callback(spin)",
    "printing": """
sys.stdout = type("Stuck", (), {"write": spin, "flush": lambda _: None})()
ref = hopstep.remote(lambda: print("paid")).remote()
has_begun.wait()
sys.stdout = sys.__stdout__
""",
}


@pytest.mark.parametrize("name", BUSY)
def test_a_script_exits_cleanly_beside_a_busy_native_thread(shared_cluster, write_script, name):
    script = write_script(f"{HELD_OPEN}{BUSY[name]}\nhopstep.shutdown(), has_begun.wait()")
    assert run_script(script, cluster=shared_cluster, check=False).returncode == 0


BATCH = """
import atexit, concurrent.futures, os, sys, threading, time, hopstep
gate, rows = sys.argv[1:]

@hopstep.remote
def wait():
    while not os.path.exists(gate):
        time.sleep(0.01)

def save(row):
    with open(rows, "a") as file:
        file.write(row)

def batch(callback):
    atexit.register(save, "end")
    futures = [wait.remote().future() for _ in range(3)]
    for it in futures:
        it.add_done_callback(callback)
    os.mkdir(gate)
    concurrent.futures.wait(futures)

hopstep.init(num_cpus=2)
"""


@pytest.fixture
def rows_after(write_script, tmp_path):
    def run(callback):
        # An embedded cluster's workers end before its script does.
        script = write_script(f"{BATCH}hopstep.get(hopstep.remote(batch).remote({callback}))")
        run_script(script, tmp_path / "gate", tmp_path / "rows")
        return (tmp_path / "rows").read_text()

    return run


def test_a_tasks_callbacks_run_before_its_process_ends(rows_after):
    assert rows_after("lambda _: (time.sleep(0.2), save('row '))") == "row row row end"


def test_a_callback_that_never_returns_leaves_time_for_a_workers_exit_handlers(rows_after):
    assert rows_after("lambda _: threading.Event().wait()") == "end"


def test_slow_callbacks_leave_an_exit_handler_all_of_its_time(write_script, tmp_path):
    script = BATCH.replace('(save, "end")', '(lambda: (time.sleep(2.5), save("end")))')
    script += "hopstep.get(hopstep.remote(batch).remote(lambda _: threading.Event().wait()))"
    run_script(write_script(script), tmp_path / "gate", tmp_path / "rows")
    assert (tmp_path / "rows").read_text() == "end"
