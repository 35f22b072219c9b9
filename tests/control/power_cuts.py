"""Random power cuts under load, with late, wiped and rolled-back voters.

    PYTHONPATH=tests python tests/control/power_cuts.py FOLDER SEED ROUNDS

Clients save jobs and read earlier ones all the while. No confirmed result may change or be lost.
"""

import contextlib
import itertools
import random
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from test_missing_voters import go_on, nodes_that_run_tasks

import hopstep
from support import PATIENCE, eventually, run_hopstep
from support.machines import Machines, connected

SAVERS = 4
ENDINGS = "return", "return", "wiped", "token", "token and return"


def save(saver, results, done):
    for count in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
        # A client gives up on a cluster that is down for long.
        with contextlib.suppress(ConnectionError):
            job = hopstep.submit(uuid.uuid4, key=f"{saver}-{count}")
            results.append((job.id, job.result(5 * PATIENCE)))
            check(random.choice(results[-200:]))


def check(confirmed):
    job, result = confirmed
    assert hopstep.job(job).result(5 * PATIENCE) == result


def wait_of(machines):
    """The notice, or None if the missing nodes were no voters."""

    def settled():
        status = machines.status()
        return status["leader"] and status

    return eventually(settled, PATIENCE, "a leader")["saving_waits"]


def cut_power(machines, draw, snapshots):
    voters = machines.voters()
    machines.kill()
    late, ending = draw.sample(voters, draw.choice([1, 2])), draw.choice(ENDINGS)
    early = [name for name in machines.names if name not in late]
    rolled_back = draw.sample([it for it in voters if it in early], 2 * (ending == "return"))
    for name in voters:
        files = [*machines.store(name).glob("*.redb"), machines.dir / name / "control/voters"]
        if name in rolled_back and name in snapshots:
            for file, data in snapshots[name].items():
                file.write_bytes(data)
        snapshots[name] = {file: file.read_bytes() for file in files if file.exists()}
    again = draw.sample(early, draw.choice([0, 0, 1, 2, 3]))
    print(f"{late=} {ending=} {rolled_back=} {again=}", flush=True)
    machines.start(*early)
    time.sleep(draw.uniform(0, 9))
    if again:
        machines.kill(*again)
        machines.start(*again)
    if "token" in ending or draw.random() < 0.5:
        for name in early:
            machines.hear(name, "is serving")
        wait = wait_of(machines)
        assert nodes_that_run_tasks(early) == early
        if wait and "token" in ending:
            snapshots.clear()
            with ThreadPoolExecutor() as pool:
                words = wait["command"].split()[1:]
                giving = pool.submit(run_hopstep, *words, cluster=machines.file, check=False)
                if ending == "token":
                    assert giving.result().returncode == 0, giving.result().stderr
                time.sleep(draw.uniform(2, 5))
                # One with entries that the others lack would be refused.
                machines.wipe(*late)
                machines.start(*late)
            return
    if ending == "wiped":
        machines.wipe(*late)
        snapshots.clear()
    machines.start(*late)
    if ending == "wiped":
        go_on(machines, *sorted(late))


def main(folder, seed, rounds):
    draw, results, snapshots, done = random.Random(seed), [], {}, threading.Event()
    with contextlib.closing(Machines(folder, 6)) as machines:
        machines.found()
        with connected(machines.file), ThreadPoolExecutor(SAVERS) as pool:
            savers = [pool.submit(save, saver, results, done) for saver in range(SAVERS)]
            try:
                for _ in range(rounds):
                    enough = len(results) + 100
                    eventually(lambda: len(results) > enough, PATIENCE, "saving")  # noqa: B023
                    cut_power(machines, draw, snapshots)
                    machines.settle()
                    assert not [saver.result() for saver in savers if saver.done()]
            except BaseException:
                hopstep.shutdown()
                raise
            finally:
                done.set()
            for saver in savers:
                saver.result()
            list(pool.map(check, results))
    print(f"All {len(results)} results stand after {rounds} power cuts.")


if __name__ == "__main__":
    main(Path(sys.argv[1]).absolute(), int(sys.argv[2]), int(sys.argv[3]))
