"""Once one worker has imported numpy, its fork server does too, so that later workers start warm.

No other library gets this: an import can start threads or keep state that a fork must not share.
"""

import contextlib
import gc
import importlib
import os
import signal
import sys

_FORK_SERVER = os.getpid()


class _Watcher:
    @staticmethod
    def find_spec(name: str, path: object, target: object = None) -> None:
        if name == "numpy" and os.getppid() == _FORK_SERVER:
            os.kill(_FORK_SERVER, signal.SIGUSR2)


def _import_numpy(number: int, frame: object) -> None:
    signal.signal(signal.SIGUSR2, signal.SIG_IGN)
    # If it fails, each worker meets the error for itself.
    with contextlib.suppress(Exception):
        importlib.import_module("numpy")
    gc.freeze()


def install() -> None:
    """In the fork server."""
    signal.signal(signal.SIGUSR2, _import_numpy)
    sys.meta_path.insert(0, _Watcher)


def prepare_worker() -> None:
    signal.signal(signal.SIGUSR2, signal.SIG_DFL)
    # numpy 1 imports this by itself, and every worker would draw the same numbers.
    if random := sys.modules.get("numpy.random"):
        random.seed()
