"""The program that instructions.py counts. It runs as many jobs as each line of its input says."""

import contextlib
import sys
from collections.abc import Iterator

import hopstep

FAN_OUT = 3
TASKS_PER_JOB = 1 + FAN_OUT + FAN_OUT**2
# Everything is slow under Valgrind.
PATIENCE_S = 120


@hopstep.remote
def tree(depth: int) -> int:
    if depth == 0:
        return 1
    below = [tree.remote(depth - 1) for _ in range(FAN_OUT)]
    return 1 + sum(hopstep.get(below))


def debug_one_job() -> None:
    from hopstep.debug import Session

    with Session() as session:
        point = session.break_at("tree")
        with session.marking():
            job = tree.remote(2)
        stop = session.wait(timeout=PATIENCE_S)
        point.remove()
        landing = stop.next(timeout=PATIENCE_S).into(0, timeout=PATIENCE_S)
        assert landing.locals() == {"depth": "1"}
    assert hopstep.get(job) == TASKS_PER_JOB


@contextlib.contextmanager
def paused_task() -> Iterator[None]:
    from hopstep.debug import Session

    with Session() as session:
        session.break_at("tree")
        with session.marking():
            job = tree.remote(0)
        stop = session.wait(timeout=PATIENCE_S)
        yield
        assert stop.locals() == {"depth": "0"}
    assert hopstep.get(job) == 1


def main() -> None:
    hopstep.init(num_cpus=1)
    assert hopstep.get(tree.remote(2)) == TASKS_PER_JOB
    if "--session" in sys.argv:
        debug_one_job()
    with paused_task() if "--pause" in sys.argv else contextlib.nullcontext():
        for line in sys.stdin:
            jobs = int(line)
            for _ in range(jobs):
                assert hopstep.get(tree.remote(2)) == TASKS_PER_JOB
            print(jobs * TASKS_PER_JOB, flush=True)


if __name__ == "__main__":
    main()
