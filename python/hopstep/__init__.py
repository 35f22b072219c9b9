"""A task runtime whose debugger steps across machines. The task API is Ray's."""

import _thread
import atexit
import os
import sys

from hopstep import _core, _saved, exceptions, util
from hopstep._context import get_runtime_context
from hopstep._core import (
    Connection,
    Job,
    ObjectRef,
    RemoteFunction,
    TaskContext,
    WithOptions,
    __version__,
    cancel,
    current,
    get,
    init,
    is_initialized,
    job,
    nodes,
    put,
    remote,
    shutdown,
    submit,
    wait,
)
from hopstep._modules._declared import per_worker, share
from hopstep._modules._explain import explain
from hopstep._pickles import _generators
from hopstep._process import _variables
from hopstep._ray import alias_ray
from hopstep._resources import available_resources, cluster_resources, get_gpu_ids
from hopstep.actor import get_actor, kill, method

__all__ = [
    "Connection",
    "Job",
    "ObjectRef",
    "RemoteFunction",
    "TaskContext",
    "WithOptions",
    "__version__",
    "alias_ray",
    "available_resources",
    "cancel",
    "cluster_resources",
    "current",
    "exceptions",
    "explain",
    "get",
    "get_actor",
    "get_gpu_ids",
    "get_runtime_context",
    "init",
    "is_initialized",
    "job",
    "kill",
    "method",
    "nodes",
    "per_worker",
    "put",
    "remote",
    "share",
    "shutdown",
    "submit",
    "util",
    "wait",
]

# Held by `init`, so that threads which all begin with `.remote()` make one client.
_connecting = _thread.RLock()


def _after_fork() -> None:
    global _connecting
    _connecting = _thread.RLock()
    _core.disown()


os.register_at_fork(after_in_child=_after_fork)
sys.meta_path.append(_saved.OldNames)
_core.watch_imports()
# A worker listens only once its client has written a file.
if "hopstep._worker" not in sys.orig_argv:
    _core.watch_files()
    _variables.watch()
_generators.watch_seeds()
atexit.register(_core.release_state)
atexit.register(shutdown)
