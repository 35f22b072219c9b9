"""The plain data that pricing tasks take and return."""

from typing import Any, NotRequired, TypedDict

Work = tuple[int, int, int]
"""One task's market scenario, the steps to simulate it for, and its document's size in bytes."""

Sighting = tuple[str, str, str, int]
"""What a task says of itself: task id, job id, node, attempt."""


class Docket(TypedDict):
    """What goes with an order to each of its tasks."""

    number: int
    sent_from: str | None
    """The node of the launching task."""
    traced: bool
    """Whether each task adds its `Sighting` to the price."""
    options: dict[str, dict[str, Any]]
    """Task options, by function name."""
    patience: float | None
    """How long a task waits for each of its children."""
    rates: NotRequired[list[Any]]
    """A ref to a table of prices by distance and rate, which each quote then reads."""


class Carrier(TypedDict):
    name: str
    cents_per_km: int
    work: Work


class Leg(TypedDict):
    lane: str
    km: int
    kg: int
    cents_per_toll_km: int
    carriers: list[Carrier]
    work: Work
    tolls_work: Work
    pick_work: Work


class Order(TypedDict):
    lane: str
    legs: list[Leg]
    manifest: bytes
    work: Work


class Price(TypedDict):
    """A task's result. The counters cover the task and those whose results it read."""

    cents: int
    audit: int
    """A checksum of the order's number and of every simulation behind this price."""
    document: bytes
    tasks: int
    hops: int
    """How many of those tasks ran on another node than their parent."""
    retries: int
    """How many of their attempts were lost."""
    work_ns: int
    sightings: dict[str, Sighting]
