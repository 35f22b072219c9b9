"""What takes the place of a client's value that cannot be pickled. It raises when it is used."""

from typing import NoReturn

from hopstep.exceptions import StateError


class Unshipped:
    def __init__(self, problem: str) -> None:
        vars(self)["problem"] = problem

    def __reduce__(self) -> tuple[type, tuple[str]]:
        return Unshipped, (vars(self)["problem"],)

    def __hash__(self) -> int:
        return id(self)

    def _fail(self, *args: object, **kwargs: object) -> NoReturn:
        raise StateError(vars(self)["problem"])

    __getattr__ = __call__ = __bool__ = __enter__ = __exit__ = __iter__ = __len__ = _fail
    __getitem__ = __setitem__ = __str__ = __eq__ = __next__ = __instancecheck__ = _fail


class LeftOut(Unshipped):
    """An attribute that its object's pickle omits. Only a task that has read it can pickle it."""

    __reduce__ = Unshipped._fail


def problem(path: list[str], error: Exception) -> str:
    return (
        f"the client has changed {''.join(path)} to something that cannot be sent to a task "
        f"({error}). Make it as its module is imported. Or make it in the task or in a "
        f'worker_process_setup_hook, and call hopstep.per_worker("{"".join(path)}")'
    )


def of_old_base(home: str, name: str) -> str:
    return f"{home}.{name} has a base from before a reload: reload {home} too"


def of_patch(label: str, error: Exception | None) -> str:
    return (
        f"the client has changed {label} to something that cannot be sent to a task ({error}). "
        "Keep what that needs, such as an open file, in a global of an imported module"
    )


def failure(path: list[str], error: Exception) -> str:
    return f"{''.join(path)} cannot be sent to a task ({error!r}): make it in the task"


def is_too_deep(error: Exception) -> bool:
    return isinstance(error.__cause__ or error, RecursionError)


def is_passing(error: Exception) -> bool:
    """Whether it says nothing of the value's kind: that is too deep, or a thread changed it."""
    return isinstance(error.__cause__ or error, RecursionError | MemoryError) or (
        type(error) is RuntimeError and "during iteration" in str(error)
    )
