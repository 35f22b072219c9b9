"""What a catch keeps of a task that it does not stop."""

from typing import Any

from ._records import Frame


class Snapshot:
    """A task's frames and variables as they were when it matched. It outlives the task."""

    def __init__(
        self,
        catch_id: int,
        job_id: str,
        frames: list[dict[str, Any]],
        variables: list[list[tuple[str, str]]],
    ) -> None:
        self._frames = [Frame(**row) for row in frames]
        self._variables = variables
        innermost = self._frames[0]
        self.catch_id = catch_id
        self.job_id = job_id
        self.task_id = innermost.task_id
        self.node = innermost.node
        self.function = innermost.function
        self.file = innermost.file
        self.line = innermost.line

    def __repr__(self) -> str:
        return (
            f"<Snapshot in {self.function} at {self.file}:{self.line}, "
            f"task {self.task_id} on {self.node}>"
        )

    def backtrace(self) -> list[Frame]:
        """The task's own frames, innermost first."""
        return list(self._frames)

    def locals(self, frame: int = 0) -> dict[str, str]:
        """A frame's variables, as `{name: repr}`. The first has `__return__` or `__exception__`."""
        if not 0 <= frame < len(self._frames):
            raise ValueError(f"there is no frame {frame}")
        return dict(self._variables[frame])
