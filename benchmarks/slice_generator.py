"""A generator for slices.py. Each line of its input is a slice of load, to play and report on."""

import gc
import json
import math
import sys
from typing import Any

import hopstep
from hopstep.kestrel.bench.entries import Job, Remote
from hopstep.kestrel.bench.plan import Window, sleep_until
from hopstep.kestrel.bench.tally import BUCKETS_PER_E_FOLD
from hopstep.kestrel.bench.traffic import Traffic, draw_orders
from hopstep.kestrel.freight.answers import Answer

task = hopstep.remote(scheduling_strategy="SPREAD")


@task
def leaf() -> int:
    return 1


@task
def branch() -> int:
    return 1 + sum(hopstep.get([leaf.remote() for _ in range(3)]))


@task
def root() -> dict[str, int]:
    tasks = 1 + sum(hopstep.get([branch.remote() for _ in range(4)]))
    return {"tasks": tasks, "hops": 0, "work_ns": 0, "retries": 0}


class Count(Answer):
    def matches(self, price: Any, number: int) -> bool:
        return bool(price["tasks"] == self.tasks)


class EmptyJobs(Remote):
    """The worst case: 17 tasks with no arguments and no work."""

    def launch(self, order: Any, job: Job) -> None:
        ref: Any = root.remote()
        self._jobs[ref] = job


def debug_every_node() -> None:
    from hopstep.debug import Session

    with Session() as session:
        for node in hopstep.nodes():
            point = session.break_at("branch")
            with session.marking():
                job = branch.options(node=node).remote()
            stop = session.wait(timeout=60)
            point.remove()
            stop.into(0, timeout=60).follow(timeout=60).resume()
            assert hopstep.get(job) == 4


def play(orders: Any, entry: Remote, index: int, count: int, piece: dict[str, Any]) -> Any:
    traffic = Traffic(piece["seed"], index, count, orders, entry)
    window = Window(piece["opens"], piece["closes"])
    sleep_until(piece["starts"])
    if piece["rate"]:
        traffic.open_loop(piece["rate"] / count, piece["starts"], window)
    else:
        traffic.closed_loop(piece["depth"] // count, window)
    if traffic.tally.problems:
        sys.exit(f"wrong answers: {traffic.tally.problems}")
    buckets = traffic.tally.times["job"].buckets.elements()
    times_ms = [math.exp(bucket / BUCKETS_PER_E_FOLD) / 1000 for bucket in buckets]
    return {"tasks": traffic.tally.counts["tasks"], "times_ms": times_ms}


def main() -> None:
    setup = json.loads(sys.argv[1])
    index, count = setup["share"]
    hopstep.init(setup["cluster"], node=setup["node"])
    if setup["session"]:
        debug_every_node()
    orders: Any = [(None, Count(0, 0, 17))]
    entry: Remote = EmptyJobs()
    if setup["median_steps"] is not None:
        orders, entry = draw_orders(setup["seed"], index, setup["median_steps"]), Remote()
    # A full collection over the prepared orders would show up as job latency.
    gc.freeze()
    print("{}", flush=True)
    for line in sys.stdin:
        print(json.dumps(play(orders, entry, index, count, json.loads(line))), flush=True)


if __name__ == "__main__":
    main()
