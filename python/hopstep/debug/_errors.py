"""What a session raises, besides `ValueError` and `ConnectionError`."""

from collections.abc import Sequence

from ._records import Candidate


class DebugError(Exception):
    """The base of the debugger's errors."""


class MachineLost(DebugError):
    """A machine or worker that the call depends on has crashed or gone silent."""


class TaskFinished(DebugError):
    """The target has ended, or its result has been read or dropped."""


class StopRefused(TaskFinished):
    """The target runs on, as paused tasks would keep too much of its node's memory."""


class AmbiguousTarget(DebugError):
    """`into` matched none or several. The same stop now stands for where the task got to.

    `back` raises it with the reads that gave a value, if there are several.
    Any step raises it, with no candidates, if its target runs on beside a copy that cannot stop.
    """

    def __init__(self, message: str, candidates: Sequence[Candidate] = ()) -> None:
        super().__init__(message)
        self.candidates = list(candidates)
        """They stay held until `into` picks one, or any other step or a resume frees them."""


class StillWaiting(DebugError):
    """The time is up. A step stays armed: `Session.wait` gives its landing or its error."""


class JobTaken(DebugError):
    """Another session has the job."""


class Forbidden(DebugError, PermissionError):
    """The credential lacks the role."""


class EvaluationError(DebugError):
    """The expression raised or ran out of time. The job is unharmed."""


class NotPaused(DebugError):
    """The task has run on since this stop."""


class StepCancelled(DebugError):
    """Another thread cancelled the step."""


class SessionClosed(DebugError):
    """The session has detached, has expired, or was released by an operator."""


class SharedActor(AmbiguousTarget):
    """The step's target is an actor that others use, which never stops. It runs as usual."""


class StepOvertaken(AmbiguousTarget, ValueError):
    """Another step or a `pause` has come to the task first, and has its stop."""
