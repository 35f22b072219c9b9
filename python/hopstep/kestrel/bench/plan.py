"""What one run does, and when."""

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

    def median_steps(self, steps_per_ms: int) -> float:
        return MEDIAN_TASK_MS[self.size] * steps_per_ms

    @property
    def harms_nodes(self) -> bool:
        return self.outside_faults or any(fault.kind != "attach" for fault in self.faults)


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
