"""What a catch keeps of a task that it does not stop."""

from typing import Any

from ._records import Frame


class Snapshot:
    """A task's frames and variables as they were when it matched. It outlives the task.

    Its place is the innermost frame's. That of a slow call is in the task's own function.
    """

    def __init__(
        self,
        catch_id: int,
        job_id: str,
        labels: dict[str, str],
        frames: list[dict[str, Any]],
        variables: list[list[tuple[str, str]]],
        own: int,
        children: list[dict[str, Any]],
        missing: str | None,
    ) -> None:
        self._frames = [Frame(**row) for row in frames]
        self._variables = variables
        self._own = own
        place = self._frames[own]
        self.catch_id = catch_id
        self.job_id = job_id
        self.labels = labels
        self.task_id = place.task_id
        self.node = place.node
        self.function = place.function
        self.file = place.file
        self.line = place.line
        self.children = [Snapshot(**row) for row in children]
        """All of a slow call's unfinished descendants, outermost first."""
        self.missing = missing
        """Which of those are not known, in words."""

    def __repr__(self) -> str:
        return (
            f"<Snapshot in {self.function} at {self.file}:{self.line}, "
            f"task {self.task_id} on {self.node}>"
        )

    def backtrace(self) -> list[Frame]:
        """The task's own frames, innermost first."""
        return list(self._frames)

    def locals(self, frame: int | None = None) -> dict[str, str]:
        """The variables at its place, with `__return__` or `__exception__`, or another frame's."""
        frame = self._own if frame is None else frame
        if not 0 <= frame < len(self._frames):
            raise ValueError(f"there is no frame {frame}")
        return dict(self._variables[frame])
