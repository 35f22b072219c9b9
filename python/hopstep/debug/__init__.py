"""The debugger, from Python. The terminal and the editor run the same engine.

with Session() as s:
    s.break_at("price_route")
    with s.marking():
        ref = price_route.remote(order)
    child = s.wait().into("price_leg")
    reader = child.follow()
"""

from hopstep import _core

if not hasattr(_core, "SessionHandle"):
    raise ImportError("this build of hopstep has no debugger", name=__name__)

from ._errors import (
    AmbiguousTarget,
    DebugError,
    EvaluationError,
    Forbidden,
    JobTaken,
    MachineLost,
    NotPaused,
    SessionClosed,
    SharedActor,
    StepCancelled,
    StepOvertaken,
    StillWaiting,
    StopRefused,
    TaskFinished,
)
from ._records import (
    BreakpointInfo,
    Candidate,
    CatchInfo,
    Event,
    Frame,
    Locals,
    RefInfo,
    SessionInfo,
    TaskInfo,
    Variable,
)
from ._session import Breakpoint, Catch, Session
from ._snapshot import Snapshot
from ._stop import Stop

__all__ = [
    "AmbiguousTarget",
    "Breakpoint",
    "BreakpointInfo",
    "Candidate",
    "Catch",
    "CatchInfo",
    "DebugError",
    "EvaluationError",
    "Event",
    "Forbidden",
    "Frame",
    "JobTaken",
    "Locals",
    "MachineLost",
    "NotPaused",
    "RefInfo",
    "Session",
    "SessionClosed",
    "SessionInfo",
    "SharedActor",
    "Snapshot",
    "StepCancelled",
    "StepOvertaken",
    "StillWaiting",
    "Stop",
    "StopRefused",
    "TaskFinished",
    "TaskInfo",
    "Variable",
]
