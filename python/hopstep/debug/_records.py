"""What a session reports. Each is a snapshot."""

from dataclasses import dataclass, field


@dataclass(frozen=True)
class Frame:
    """A row of a backtrace. A task whose place is unknown has no file, and line 0."""

    function: str
    file: str
    line: int
    node: str
    task_id: str


@dataclass(frozen=True)
class Candidate:
    """A launch that `into` is holding."""

    index: int
    task_id: str
    function: str
    args: str


@dataclass(frozen=True)
class Event:
    """A notice, such as `machine_lost` or `retrying`. A logpoint's text has the kind `log`."""

    kind: str
    task_id: str | None
    node: str | None
    detail: str


class Locals(dict[str, str]):
    """A frame's variables, as `{name: repr}`."""

    live: bool = True
    """False if they are as they were when the frame launched its child."""


@dataclass(frozen=True)
class Variable:
    """An item or attribute of a value. `children` counts its own."""

    name: str
    display: str
    type_name: str
    children: int


@dataclass(frozen=True)
class RefInfo:
    """How a ref stands. `id` is also its task's, unless that task has several results."""

    id: str
    state: str
    """`ready`, `failed`, or the state of its task."""
    function: str | None
    """Known until the task ends."""
    node: str | None
    value: str | None


@dataclass(frozen=True)
class BreakpointInfo:
    """How a breakpoint stands."""

    id: int
    location: str
    condition: str | None
    hits: str | None
    log: str | None
    temporary: bool
    enabled: bool
    file: str | None
    """With `line`, where it really is, once a worker has run code of that file."""
    line: int | None
    unmatched: bool
    """No source here matches, or the cluster's lacks the statement. It stays set all the same."""
    hit_count: int
    passed: int
    """Hits that ran on, as too many tasks were paused."""


@dataclass(frozen=True)
class CatchInfo:
    """A catch that is still set."""

    id: int
    function: str
    condition: str | None
    raises: bool
    count: int
    taken: int
    returns: bool
    pause: bool
    sample: float
    slower: float | None = None
    copy: bool = False
    hold: float | None = None


@dataclass(frozen=True)
class TaskInfo:
    """A task that is live, or that has ended and was recorded."""

    task_id: str
    job_id: str
    parent_id: str | None
    depth: int
    user: str
    function: str
    args: str
    attempt: int
    node: str | None
    pid: int | None
    """Of its worker on that node, once it has started."""
    state: str
    """`needs arguments`, `held`, `sent`, `queued`, `running`, `blocked`, `paused` or `idle`.
    Once it has ended, `finished` or `failed`."""
    age: float
    waits_for: list[str]
    session: str | None
    result: str | None = None
    error: str | None = None
    started: float | None = None
    """This and `ended` are seconds since 1970, for a task that has ended."""
    ended: float | None = None
    labels: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class SessionInfo:
    """A session on the cluster. What it holds is unknown unless it `answered`."""

    id: str
    user: str
    node: str
    answered: bool
    job_ids: list[str]
    paused_task_ids: list[str]
