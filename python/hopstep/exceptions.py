"""What the task API raises."""


class HopstepError(Exception):
    """The base of every exception here."""


class TaskError(HopstepError):
    """A task raised an exception. What `get` raises is also of that exception's own type.

    `cause` is the exception itself, and `traceback_str` its traceback on the remote machine.
    """

    cause: BaseException | None = None
    function_name = ""
    traceback_str = ""
    _remote_message: str | None = None

    def __str__(self) -> str:
        message = super().__str__() if self._remote_message is None else self._remote_message
        return f"{message}\n\n{self.traceback_str}" if self.traceback_str else message


class GetTimeoutError(HopstepError, TimeoutError):
    """The timeout of a `get` ran out. The task runs on."""


class TaskTimeoutError(HopstepError, TimeoutError):
    """The task's last attempt ran for longer than its `timeout` option."""


class DeadlineExceededError(HopstepError, TimeoutError):
    """The `deadline` of the task, or of one above it, passed before it had a result."""


class TaskCancelledError(HopstepError):
    """The task was cancelled."""


class WorkerCrashedError(HopstepError):
    """The task's worker or machine was lost, and its retries are used up."""


class OutOfMemoryError(HopstepError):
    """The task's node ran short of memory and ended it, and its retries are used up."""


class ObjectLostError(HopstepError):
    """The ref's owner is gone, or there is no such saved job."""


class RefusedError(HopstepError):
    """The cluster cannot take the task or job: it is past a limit, or the store is full."""


class StateError(HopstepError, RuntimeError):
    """A task cannot have some state of its client's, or would destroy it.

    The message names the place and the remedy.
    """


class VersionMismatchError(HopstepError):
    """No node has the client's major and minor version of a package that the task imports."""


class RayActorError(HopstepError):
    """A method's call has no result, because of what happened to its actor."""


class ActorDiedError(RayActorError):
    """The actor has ended, and will not be restarted."""


class ActorUnavailableError(RayActorError):
    """The actor was lost or out of reach during the call, which may have run."""


RayError = HopstepError
RayTaskError = TaskError
OwnerDiedError = ObjectLostError
TaskUnschedulableError = RefusedError
