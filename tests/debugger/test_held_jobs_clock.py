"""A second saved job that was held while it loaded."""

import os
import signal
import threading
import time

from debugging import result

import hopstep
from hopstep.debug import Session
from support import PATIENCE, eventually, launch
from traces import lines


def await_file(path):
    while not path.exists() and path.parent.exists():
        time.sleep(0.01)


def clock_runs_after_a_detach(folder):
    def compute():
        while not (folder / "detached").exists() and folder.exists():
            list(range(200_000))

    def load(attempt):
        (folder / f"loading{attempt}").touch()
        await_file(folder / f"loaded{attempt}")
        if attempt == 2:
            threading.Thread(target=compute, daemon=True).start()
        return attempt

    class Table:
        def __reduce__(self):
            return load, (hopstep.current().attempt,)

    def confirm(attempt):
        return attempt

    @hopstep.remote(num_cpus=0)
    def book(attempt):
        if attempt == 1:
            return confirm(1), confirm(1)
        (folder / "begun").touch()
        await_file(folder / "detached")
        real, own = time.time(), time.monotonic()
        while time.time() < real + PATIENCE / 2:
            if time.monotonic() - own > 0.05:
                return True
        return False

    @hopstep.remote
    def parent():
        job = hopstep.submit(book, Table())
        with open(folder / "pids", "a") as pids:
            print(os.getpid(), file=pids)
        return job.result()

    folder.mkdir()
    with Session() as s:
        s.break_at("confirm", "attempt == 1")
        ref = launch(s, parent)
        eventually(lambda: (folder / "loading1").exists() and lines(folder / "pids"), PATIENCE)
        os.kill(int(lines(folder / "pids")[0]), signal.SIGKILL)
        eventually((folder / "loading2").exists, PATIENCE)
        (folder / "loaded1").touch()
        stop = s.wait(PATIENCE)
        (folder / "loaded2").touch()
        eventually(lambda: any(it.kind == "relaunched" for it in s.events()), PATIENCE)
        stop.resume()
        s.wait(PATIENCE)
    eventually((folder / "begun").exists, PATIENCE)
    (folder / "detached").touch()
    return result(ref)


def test_a_held_jobs_clock_runs_after_a_second_stop_and_a_detach(make_cluster, tmp_path):
    """It is a race, which about one round in 25 lost beside load."""
    make_cluster(nodes=4)
    for turn in range(15):
        assert clock_runs_after_a_detach(tmp_path / str(turn))
