"""Pauses tasks for a long time, while their parents' machines die: `long_pause.py MINUTES`.

One job is marked, one is saved and one is caught. Every caller has a timeout of a few seconds.
"""

import contextlib
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))

import corner_tasks as tasks

import hopstep
from hopstep.debug import Session
from support import PATIENCE, Cluster, location_of

TIMEOUT = 20


def pause_for(seconds: float, cluster: Cluster) -> None:
    logs = [str(cluster.dir / name) for name in ("marked", "saved", "caught")]
    top, below = tasks.chain.options(node="n0", timeout=TIMEOUT), ["n1", "n2"]
    with Session() as s, ThreadPoolExecutor() as pool:
        s.break_at(location_of(tasks, "leaf"), f"log != {logs[2]!r}")
        s.catch("leaf", f"log == {logs[2]!r}")
        with s.marking():
            marked, saved = top.remote(logs[0], below), hopstep.submit(top, logs[1], below)
        caught = top.remote(logs[2], below)
        stops = [s.wait(PATIENCE) for _ in logs]
        reads = [pool.submit(hopstep.get, ref, timeout=TIMEOUT) for ref in (marked, caught)]
        reads.append(pool.submit(saved.result, TIMEOUT))
        for harm, name in (cluster.kill, "n1"), (cluster.freeze, "n0"), (cluster.thaw, "n0"):
            time.sleep(seconds / 4)
            harm(name)
        time.sleep(seconds / 4)
        print("events:", *(event.kind for event in s.events()))
        assert not any(read.done() for read in reads), reads
        assert {stop.eval("log") for stop in stops} == set(map(repr, logs))
        s.detach()
    assert [read.result() for read in reads] == [42] * 3
    assert [Path(log).read_text() for log in logs] == ["n2\n"] * 3


if __name__ == "__main__":
    (minutes,) = map(float, sys.argv[1:])
    with (
        tempfile.TemporaryDirectory() as folder,
        contextlib.closing(Cluster(Path(folder), 6, 2)) as cluster,
    ):
        cluster.up()
        hopstep.init(cluster.file, node="n5")
        pause_for(60 * minutes, cluster)
        hopstep.shutdown()
    print(f"After {minutes:g} minutes, each task had run once, and each caller got its answer.")
