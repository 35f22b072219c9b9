"""What a run measured, in a form that adds up across threads, processes and machines."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Any

BUCKETS_PER_E_FOLD = 500
"""Buckets are 0.2% wide, which leaves room to compare two p99s to within 3%."""
MAX_PROBLEMS = 20


class Histogram:
    """Times, in buckets that widen with the logarithm of microseconds."""

    def __init__(self, buckets: dict[str, int] | None = None) -> None:
        self.buckets = Counter({int(key): count for key, count in (buckets or {}).items()})

    def add(self, seconds: float) -> None:
        self.buckets[math.ceil(math.log(max(seconds * 1e6, 1)) * BUCKETS_PER_E_FOLD)] += 1

    def __len__(self) -> int:
        return self.buckets.total()

    def without(self, part: "Histogram") -> "Histogram":
        rest = Histogram()
        rest.buckets = self.buckets - part.buckets
        return rest

    def quantile_ms(self, share: float) -> float | None:
        """The upper edge of the bucket that holds that quantile. None if nothing was added."""
        rank = math.ceil(share * len(self))
        for bucket in sorted(self.buckets):
            rank -= self.buckets[bucket]
            if rank <= 0:
                return round(math.exp(bucket / BUCKETS_PER_E_FOLD) / 1000, 3)
        return None


@dataclass
class Tally:
    counts: Counter[str] = field(default_factory=Counter)
    times: defaultdict[str, Histogram] = field(default_factory=lambda: defaultdict(Histogram))
    hosts: set[str] = field(default_factory=set)
    events: list[str] = field(default_factory=list)
    problems: list[str] = field(default_factory=list)
    """The first few. `counts` has the number of each kind."""

    def problem(self, kind: str, detail: str) -> None:
        self.counts[kind] += 1
        if len(self.problems) < MAX_PROBLEMS:
            self.problems.append(f"{kind}: {detail}")

    def merge(self, other: "Tally") -> None:
        self.counts.update(other.counts)
        for name, histogram in other.times.items():
            self.times[name].buckets.update(histogram.buckets)
        self.hosts |= other.hosts
        self.events += other.events
        self.problems = (self.problems + other.problems)[:MAX_PROBLEMS]

    def to_json(self) -> dict[str, Any]:
        return {
            "counts": dict(self.counts),
            "times": {name: dict(each.buckets) for name, each in self.times.items()},
            "hosts": sorted(self.hosts),
            "events": self.events,
            "problems": self.problems,
        }

    @classmethod
    def from_json(cls, data: dict[str, Any]) -> "Tally":
        tally = cls(Counter(data["counts"]), hosts=set(data["hosts"]))
        tally.times.update({name: Histogram(each) for name, each in data["times"].items()})
        tally.events, tally.problems = data["events"], data["problems"]
        return tally

    def __reduce__(self) -> tuple[Any, ...]:
        return self.from_json, (self.to_json(),)
