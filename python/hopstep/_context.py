"""Ray's way to ask where code is running."""

import os
from typing import Any

from hopstep import _core, _ray, _resources

# `init` sets it, and it reaches the client's tasks as any variable does.
_NAMESPACE = "ACTOR_NAMESPACE_OF_HOPSTEP"
# A node that a client has started must not give that namespace to other clients' tasks.
os.environ.pop(_NAMESPACE, None)
# Whether this process is an actor's, and what `@remote` made of its class.
is_actor = False
actors_class: type | None = None


def set_namespace(name: str | None) -> None:
    if name is None:
        os.environ.pop(_NAMESPACE, None)
    else:
        os.environ[_NAMESPACE] = name


def with_namespace(state: object) -> object:
    """With `module_state="fresh"` no variable travels, so the namespace goes by itself."""
    from hopstep._modules._sections import Call

    return (Call(set_namespace, name), state) if (name := os.environ.get(_NAMESPACE)) else state


def namespace() -> str:
    """A client that names none has one of its own."""
    return os.environ.get(_NAMESPACE) or f"{_core.client_id():016x}"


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

    def get_actor_id(self) -> str | None:
        return str(self.current_actor._actor_id.hex()) if is_actor else None

    def get_accelerator_ids(self) -> dict[str, list[str]]:
        return {"GPU": [str(it) for it in _resources.get_gpu_ids()]}

    def get_assigned_resources(self) -> dict[str, float]:
        """What this task or actor has asked for."""
        if (assigned := _core.assigned_resources()) is None:
            raise RuntimeError("get_assigned_resources() works only inside a task or an actor")
        return {name: amount / 1000 for name, amount in assigned.items()}

    @property
    def namespace(self) -> str:
        return namespace()

    @property
    def runtime_env(self) -> dict[str, Any]:
        """It has only `env_vars`, with all of this process's variables."""
        return {"env_vars": dict(os.environ)}

    @property
    def was_current_actor_reconstructed(self) -> bool:
        return is_actor and _core.current().attempt > 1

    @property
    def current_actor(self) -> Any:
        from hopstep.actor import ActorHandle

        if found := is_actor and _core.find_actor(None):
            return ActorHandle(*found)
        raise RuntimeError("current_actor works only inside a live actor")


def get_runtime_context() -> RuntimeContext:
    return RuntimeContext()


def get_node_ip_address() -> str:
    """That of the task's node. A client gets the first node's."""
    rows, own = _ray.nodes(), RuntimeContext().get_node_id()
    return str(min(rows, key=lambda row: row["NodeID"] != own)["NodeManagerAddress"])
