"""One shard of one run: start the crew, sample CPU at both ends, and add up what comes back."""

import math
import os
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import TypeVar

import hopstep

from ..errors import RunError
from ..local import LocalCluster
from . import cpu, outages
from .crew import Casting, hire
from .footprint import Footprint
from .neighbours import Batch
from .plan import Plan, Window, sleep_until
from .roles import Drill, Generator, Role, Successor, Team
from .spots import Spots
from .tally import Tally

ENGINEERS_PER_PROCESS = 10
SATURATION_S = 4.0

T = TypeVar("T")


@dataclass(frozen=True)
class Stage:
    """Where a shard runs. This process is connected to `cluster`."""

    cluster: str
    local: LocalCluster | None
    shard: int
    start_unix: float | None
    steps_per_ms: int
    spots: Spots | None = None


def _castings(plan: Plan, stage: Stage, nodes: list[str], checkouts: Path) -> list[Casting]:
    first = stage.shard * plan.generators
    makers: list[Callable[[], Role]] = [
        partial(Generator, plan, first + index, stage.steps_per_ms)
        for index in range(plan.generators)
    ]
    engineers = range(stage.shard, plan.sessions, plan.shards)
    teams = math.ceil(len(engineers) / (1 if "checkouts" in plan.beside else ENGINEERS_PER_PROCESS))
    makers += [partial(Team, plan, engineers[team::teams], checkouts) for team in range(teams)]
    if stage.shard == 0:
        makers += [partial(Drill, plan, "pause", 0)] if plan.pause else []
        makers += [partial(Drill, plan, f.kind, f.at) for f in plan.faults if f.kind == "attach"]
        makers += [partial(Batch, plan)] if "batch" in plan.beside else []
    gateways = [node for node in nodes if not (stage.spots and node in stage.spots.nodes)]
    castings: list[Casting] = [
        (make, gateways[(stage.shard + index * plan.shards) % len(gateways)])
        for index, make in enumerate(makers)
    ]
    connect = partial(hopstep.init, stage.cluster, record=plan.record)
    for index in range(first, first + plan.generators) if plan.restarts else ():
        make = partial(Successor, plan, index, stage.steps_per_ms, checkouts, connect)
        castings.append((make, None))
    return castings


def _harm(plan: Plan, stage: Stage, window: Window) -> Tally:
    if stage.spots and plan.spot is not None:
        return stage.spots.replace_some(plan.seed, window, plan.spot)
    faults = [fault for fault in plan.faults if fault.kind != "attach"]
    return outages.inflict(faults, stage.local, plan.seed, window) if stage.local else Tally()


def _in_background(work: Callable[[], T]) -> Future[T]:
    """On a daemon thread, so that Ctrl-C need not wait for what is still to come."""
    done: Future[T] = Future()

    def do() -> None:
        try:
            done.set_result(work())
        except Exception as error:
            done.set_exception(error)

    threading.Thread(target=do, daemon=True).start()
    return done


def run(plan: Plan, stage: Stage, has_footprint: bool = False) -> Tally:
    nodes = sorted(hopstep.nodes())
    mine = nodes[stage.shard :: plan.shards]
    with (
        tempfile.TemporaryDirectory(prefix="kestrel-") as checkouts,
        hire(_castings(plan, stage, nodes, Path(checkouts)), stage.cluster, plan.record) as crew,
    ):
        cpu.sample_nodes(mine)  # The first one starts workers, which is no part of the run.
        footprint = Footprint(stage.cluster) if has_footprint else None
        if stage.start_unix and (late := time.time() - stage.start_unix) > 0:
            raise RunError(f"this shard was ready {late:.1f} s after --start-at")
        window = Window.after_warmup(plan, stage.start_unix or time.time())
        crew.start(window)
        outage = _in_background(lambda: _harm(plan, stage, window))
        looks = footprint and _in_background(partial(footprint.follow, window, plan.first_event))

        sleep_until(window.opens)
        clients_before, nodes_before = cpu.sample("", os.getpid()), cpu.sample_nodes(mine)
        sleep_until(window.closes)
        clients_after, nodes_after = cpu.sample("", os.getpid()), cpu.sample_nodes(mine)

        total = cpu.charge_nodes(mine, nodes_before, nodes_after, plan.duration)
        total.counts["client_cpu_us"] = cpu.spent_us(clients_before, clients_after, plan.duration)
        for tally in (*crew.results(), outage.result()):
            total.merge(tally)
        if footprint and looks:
            looks.result()
            total.merge(footprint.finish())
    return total


def saturate(plan: Plan, stage: Stage) -> tuple[float, Tally]:
    """Tasks a second in a closed loop of production alone, and the checks made on the way."""
    seconds = min(SATURATION_S, plan.duration)
    own = tuple(name for name in plan.beside if name == "table")
    closed = replace(plan, rate=None, duration=seconds, sessions=0, pause=0, faults=(), beside=own)
    tally = run(replace(closed, restarts=(), spot=None), stage)
    return tally.counts["tasks"] / seconds, tally
