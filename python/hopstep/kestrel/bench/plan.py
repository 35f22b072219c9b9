"""What one run does, and when."""

import random
import time
from dataclasses import dataclass

from ..freight.orders import MEDIAN_TASK_MS


@dataclass(frozen=True)
class Fault:
    kind: str
    at: float
    """Seconds into the measured time."""
    node: str | None


RUSH_DEADLINE_S = 1.0
AFTER_RUSH_S = 5.0
DEPLOY_S = 10.0
"""Every generator restarts within this time."""
SETTLE_S = 5.0
"""Jobs should be quick again this long after the last restart, or the loss of spot machines."""


@dataclass(frozen=True)
class Rush:
    """For the first `seconds` of the measured time, `rate` tasks a second are offered."""

    rate: float
    seconds: float


@dataclass(frozen=True)
class Plan:
    """The same for every shard of a run. Rates, depths and sessions are totals over all shards."""

    seed: int
    size: str
    entry: str
    rate: float | None
    """Tasks a second in an open loop, or None for a closed one."""
    depth: int
    """Jobs in flight in a closed loop."""
    warmup: float
    duration: float
    sessions: int
    debugged: bool
    pause: float
    faults: tuple[Fault, ...]
    shards: int
    generators: int
    """Processes in each shard."""
    outside_faults: bool = False
    """Whether something else takes nodes out during the run."""
    record: float = 0.0
    """The share of jobs that are recorded."""
    beside: tuple[str, ...] = ()
    """Of `NEIGHBOURS`."""
    cold_steps: bool = False
    """Whether engineers step onto nodes that their sessions have not stopped on."""
    pace: float = 1.0
    """Commands a second, for each engineer."""
    rush: Rush | None = None
    """With one, every production job has a deadline."""
    restarts: tuple[float, ...] = ()
    """In a deploy, the second at which each generator of all shards is replaced."""
    spot: float | None = None
    """The second at which spot machines are taken away."""

    def median_steps(self, steps_per_ms: int) -> float:
        return MEDIAN_TASK_MS[self.size] * steps_per_ms

    @property
    def harms_nodes(self) -> bool:
        struck = any(fault.kind != "attach" for fault in self.faults)
        return struck or self.outside_faults or self.spot is not None

    @property
    def first_event(self) -> float | None:
        """The second of the first outage, restart or loss of spot machines."""
        outages = [fault.at for fault in self.faults if fault.kind != "attach"]
        spot = [] if self.spot is None else [self.spot]
        return min([*outages, *self.restarts, *spot], default=None)


def draw_restarts(seed: int, generators: int, first: float) -> tuple[float, ...]:
    rng = random.Random(f"deploy {seed}")
    later = (first + round(rng.uniform(0, DEPLOY_S), 3) for _ in range(generators - 1))
    return (first, *later)


@dataclass(frozen=True)
class Window:
    """The measured time, on this machine's monotonic clock, which all its processes share."""

    opens: float
    closes: float

    @classmethod
    def after_warmup(cls, plan: Plan, start_unix: float) -> "Window":
        opens = start_unix - time.time() + time.monotonic() + plan.warmup
        return cls(opens, opens + plan.duration)

    def __contains__(self, moment: float) -> bool:
        return self.opens <= moment < self.closes


def sleep_until(moment: float) -> None:
    time.sleep(max(0.0, moment - time.monotonic()))
