"""Ray's way to ask where code is running."""

from hopstep import _core


class RuntimeContext:
    """`current()` by Ray's names. Outside a task, each id is `None`."""

    def _task(self, field: str) -> str | None:
        try:
            return str(getattr(_core.current(), field))
        except RuntimeError:
            return None

    def get_task_id(self) -> str | None:
        return self._task("task_id")

    def get_job_id(self) -> str | None:
        return self._task("job_id")

    def get_node_id(self) -> str | None:
        """The node's name."""
        return self._task("node")


def get_runtime_context() -> RuntimeContext:
    return RuntimeContext()
