"""Imports a library in a fork server, and checks that a fork of it is as good as a fresh import."""

import contextlib
import gc
import importlib
import linecache
import os
import random
import re
import sys
import tempfile
from collections.abc import Iterator
from pathlib import PosixPath
from typing import Any, NoReturn

import hopstep
from hopstep import _core

# The generators that imports have seeded from the system, each with its state then.
_generators: dict[random.Random, object] = {}
# What draws random bytes as it is imported, but is seeded again after a fork.
_RESEEDED = ("numpy.random.", "random.")


class _NoCluster:
    def acquire(self) -> NoReturn:
        raise SystemExit("it uses the cluster")


def _resources() -> tuple[int, set[str], str]:
    with open("/proc/thread-self/children") as file:
        children = file.read()
    return len(os.listdir("/proc/self/task")), set(os.listdir("/proc/self/fd")), children


def _importing() -> str:
    """The module whose own statements have led here."""
    frame: Any = sys._getframe()
    while frame and frame.f_code.co_name != "<module>":
        frame = frame.f_back
    return str(frame and frame.f_globals.get("__name__"))


@contextlib.contextmanager
def _watching(drawers: list[str]) -> Iterator[None]:
    """Notes who takes random bytes, which every worker would share."""
    urandom, seed, connecting = os.urandom, random.Random.seed, hopstep._connecting
    is_watching = True

    def draw(size: int, /) -> bytes:
        if is_watching and not f"{_importing()}.".startswith(_RESEEDED):
            drawers.append(_importing())
        return urandom(size)

    def note_seed(self: random.Random, a: Any = None, version: int = 2) -> None:
        seed(self, a, version)
        _generators.pop(self, None)
        if a is None:
            _generators[self] = self.getstate()

    def patch(draw: object, seed: object, connecting: object) -> None:
        vars(os)["urandom"] = vars(random)["_urandom"] = draw
        vars(hopstep)["_connecting"] = connecting
        random.Random.seed = seed  # type: ignore[assignment, method-assign]

    patch(draw, note_seed, _NoCluster())
    try:
        yield
    finally:
        is_watching = False
        patch(urandom, seed, connecting)


def _keeps_pid(name: str) -> bool:
    """Whether a module has this process's id in a global, alone or inside a name."""
    names = _core.variables_of(sys.modules.get(name))
    pid = re.compile(rf"(?<!\d){os.getpid()}(?!\d)")
    for key, it in names.copy().items():
        is_text = type(it) in (str, PosixPath)
        if (type(it) is int and it == os.getpid()) or (is_text and pid.search(str(it))):
            # In a container, a constant may well be equal to it.
            lines = linecache.getlines(names.get("__file__") or "")
            if any(f"{key}" in line and "getpid" in line for line in lines):
                return True
    return False


def load(name: str) -> str | None:
    """In the fork server. Says why it must not fork any more, if so."""
    # It draws names to try the folder, which would count against the library.
    tempfile.gettempdir()
    vars(tempfile)["_name_sequence"] = None
    before, drawers, first_state = _resources(), list[str](), random.getstate()
    modules = set(sys.modules)
    try:
        with _watching(drawers):
            importlib.import_module(name)
    except ModuleNotFoundError:
        pass
    except BaseException as error:
        return f"its import raised {type(error).__name__}"
    gc.collect()
    # A collection would write to every shared object, and so copy its page.
    gc.freeze()
    if drawers:
        return f"{drawers[0]:.100} draws random bytes"
    has_drawn = any(generator.getstate() != state for generator, state in _generators.items())
    if has_drawn or random.getstate() != first_state:
        return "it draws random numbers"
    if keeper := next(filter(_keeps_pid, sys.modules.keys() - modules), None):
        return f"{keeper:.100} keeps its process's id"
    if _resources() != before:
        return "it leaves a thread, a process or an open file"
    return None


def prepare_worker() -> None:
    for generator in _generators:
        generator.seed()
    if numpy_random := sys.modules.get("numpy.random"):
        numpy_random.seed()
    if torch := sys.modules.get("torch"):
        torch.seed()
