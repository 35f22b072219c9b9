"""Imports a library in a fork server, and checks that a fork of it is as good as a fresh import."""

import contextlib
import gc
import linecache
import os
import pickle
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
# The same for numpy's.
_bit_generators: dict[Any, bytes] = {}
# What draws random bytes that a worker draws again, or for a docstring or a passing file's name.
_RESEEDED = ("numpy.random.", "random.", "multiprocessing.process.")
_HARMLESS = (*_RESEEDED, "scipy.stats._new_distributions.", "ctypes.util.")
# It keeps the name of a semaphore that it has made and removed.
_SPENT_PIDS = {"joblib._multiprocessing_helpers"}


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
    while frame and frame.f_code.co_name not in ("<module>", "find_library"):
        frame = frame.f_back
    return str(frame and frame.f_globals.get("__name__"))


@contextlib.contextmanager
def _watching(drawers: dict[int, str]) -> Iterator[None]:
    """Notes who takes random bytes, which every worker would share."""
    urandom, seed, connecting = os.urandom, random.Random.seed, hopstep._connecting
    is_watching = True

    def draw(size: int, /) -> bytes:
        drawn = urandom(size)
        if is_watching and not f"{_importing()}.".startswith(_HARMLESS):
            drawers[int.from_bytes(drawn)] = _importing()
        return drawn

    def note_seed(self: random.Random, a: Any = None, version: int = 2) -> None:
        seed(self, a, version)
        _generators.pop(self, None)
        # Each of tempfile's is replaced in a new process.
        if a is None and sys._getframe(2).f_globals is not vars(tempfile):
            _generators[self] = self.getstate()

    def patch(draw: object, seed: object, connecting: object) -> None:
        vars(os)["urandom"] = vars(random)["_urandom"] = draw
        vars(hopstep)["_connecting"] = connecting
        random.Random.seed = seed  # type: ignore[assignment, method-assign]

    patch(draw, note_seed, _NoCluster())
    vars(tempfile)["_name_sequence"] = iter(lambda: draw(6).hex(), None)
    try:
        yield
    finally:
        is_watching, vars(tempfile)["_name_sequence"] = False, None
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
    chosen, found = tempfile.tempdir, tempfile.gettempdir()
    before, drawers, first_state = _resources(), dict[int, str](), random.getstate()
    modules = set(sys.modules)
    try:
        with _watching(drawers):
            # As `from a import b` does, in which `b` need not be the module of that name.
            __import__(name.rpartition(".")[0] or name, fromlist=name.split(".")[1:][-1:])
    except ModuleNotFoundError:
        pass
    except BaseException as error:
        return f"its import raised {type(error).__name__}"
    # A worker may have another `TMPDIR`.
    tempfile.tempdir = chosen if tempfile.tempdir is found else tempfile.tempdir
    gc.collect()
    if drawers and (numpy := sys.modules.get("numpy.random")):
        for bits in [it for it in gc.get_objects() if issubclass(type(it), numpy.BitGenerator)]:
            entropy = getattr(bits.seed_seq, "entropy", None)
            if type(entropy) is int and drawers.pop(entropy, ""):
                _bit_generators[bits] = pickle.dumps(type(bits)(entropy).state)
    # A collection would write to every shared object, and so copy its page.
    gc.freeze()
    if drawers:
        return f"{min(drawers.values()):.100} draws random bytes"
    has_drawn = any(generator.getstate() != state for generator, state in _generators.items())
    for bits, state in _bit_generators.items():
        has_drawn |= pickle.dumps(bits.state) != state or bits.seed_seq.n_children_spawned > 0
    # numpy's own generator, which has no `seed_seq` once it has been given a seed.
    if own := getattr(sys.modules.get("numpy.random"), "get_bit_generator", lambda: None)():
        seed = getattr(own, "_seed_seq", None)
        has_drawn |= not seed or pickle.dumps(own.state) != pickle.dumps(type(own)(seed).state)
    if has_drawn or random.getstate() != first_state:
        return "it draws random numbers"
    if keeper := next(filter(_keeps_pid, sys.modules.keys() - modules - _SPENT_PIDS), None):
        return f"{keeper:.100} keeps its process's id"
    if _resources() != before:
        return "it leaves a thread, a process or an open file"
    return None


def prepare_worker() -> None:
    for generator in _generators:
        generator.seed()
    for bits in _bit_generators:
        bits.seed_seq.__init__()
        bits.state = type(bits)(bits.seed_seq).state
    if process := sys.modules.get("multiprocessing.process"):
        process.current_process().authkey = os.urandom(32)
    if numpy_random := sys.modules.get("numpy.random"):
        numpy_random.seed()
    if torch := sys.modules.get("torch"):
        torch.seed()
