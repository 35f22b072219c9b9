"""`import ray`, for libraries that have a Ray back end."""

import importlib
import os
import sys
from importlib.machinery import ModuleSpec
from types import ModuleType
from typing import Any

from hopstep import _core

# It reaches the client's tasks as any variable that it sets does.
_VARIABLE = "RAY_IS_HOPSTEP"
_SAME = [
    "actor",
    "exceptions",
    "util",
    "util.actor_pool",
    "util.queue",
    "util.scheduling_strategies",
]
_MODULES = {f"ray.{it}": f"hopstep.{it}" for it in _SAME} | {"ray.cloudpickle": "cloudpickle"}
# Modin and Hamilton take public names from private modules.
_MODULES |= {"ray": "hopstep", "ray._raylet": "hopstep"}
_MODULES |= {"ray._private": "hopstep.util", "ray._private.services": "hopstep.util"}
# The release whose behaviour hopstep follows. Libraries choose their calls by it.
_VERSION = "2.61.0"


def alias_ray() -> None:
    """From now on `import ray` gives hopstep, in this process and in its tasks."""
    if getattr(sys.modules.get("ray"), "__loader__", Alias) is not Alias:
        raise RuntimeError(
            "Ray itself has been imported: call alias_ray() before anything imports it"
        )
    os.environ[_VARIABLE] = "1"
    if Alias not in sys.meta_path:
        sys.meta_path.insert(0, Alias)


def nodes() -> list[dict[str, Any]]:
    return [_row(*node) for node in _core.node_resources(False)]


def _row(name: str, address: str, resources: dict[str, int]) -> dict[str, Any]:
    """A node has one port. It has none of Ray's agents and sockets."""
    host, _, port = address.rpartition(":")
    return {
        "NodeID": name,
        "NodeName": name,
        "Alive": True,
        "alive": True,
        "DeathReason": 0,
        "DeathReasonMessage": "",
        "Resources": {resource: amount / 1000 for resource, amount in resources.items()},
        "Labels": {"ray.io/node-id": name},
        **dict.fromkeys(["NodeManagerAddress", "NodeManagerHostname"], host.strip("[]")),
        **dict.fromkeys(["NodeManagerPort", "ObjectManagerPort"], int(port)),
        **dict.fromkeys(["ObjectStoreSocketName", "RayletSocketName"], ""),
        **dict.fromkeys(["MetricsExportPort", "MetricsAgentPort"], -1),
        **dict.fromkeys(["DashboardAgentListenPort", "RuntimeEnvAgentPort"], -1),
    }


class Alias:
    """Finds and loads the modules under `ray`."""

    @classmethod
    def find_spec(cls, name: str, path: object = None, target: object = None) -> ModuleSpec | None:
        if name.partition(".")[0] != "ray" or _VARIABLE not in os.environ:
            return None
        # Modin imports one function of Ray Data whether or not it is used.
        if name not in _MODULES and not (name == "ray.data" and "modin" in sys.modules):
            raise ModuleNotFoundError(f"hopstep stands in for Ray, and has no {name}", name=name)
        return ModuleSpec(name, cls, is_package=True)  # type: ignore[arg-type]

    @staticmethod
    def create_module(spec: ModuleSpec) -> None:
        return None

    @staticmethod
    def exec_module(module: ModuleType) -> None:
        def refuse(name: str) -> None:
            raise AttributeError(f"hopstep stands in for Ray, and has no {module.__name__}.{name}")

        if module.__name__ == "ray.data":
            return vars(module).update(
                __getattr__=refuse, from_pandas_refs=lambda _: refuse("from_pandas_refs")
            )
        ours = importlib.import_module(_MODULES[module.__name__])
        vars(module).update(
            {it: value for it, value in vars(ours).items() if it[0] != "_"}, __getattr__=refuse
        )
        if module.__name__ == "ray":
            vars(module).update(nodes=nodes, __version__=_VERSION, ObjectID=_core.ObjectRef)
            importlib.import_module("ray.util")
            importlib.import_module("ray._raylet")
