"""Runs a script under the debugger: `python -P -m hopstep._script [-m] SCRIPT ARGS...`."""

import builtins
import functools
import io
import linecache
import os
import runpy
import sys
import threading
import types
from collections.abc import Callable
from importlib.machinery import PathFinder, SourceFileLoader
from importlib.util import decode_source
from typing import Any

from hopstep import _core
from hopstep._debugged import _hardcoded
from hopstep._workers import _patches


def _search_first(folder: str) -> None:
    if not os.environ.get("PYTHONSAFEPATH"):
        sys.path.insert(0, folder)


def _forget_shadowed(last_at_start: str) -> None:
    """Forgets the standard modules that only hopstep has imported, if the script has its own."""
    if os.environ.get("PYTHONSAFEPATH"):
        return
    # A module goes to the end of this as its import finishes.
    names = list(sys.modules)
    if last_at_start in names:
        del names[: names.index(last_at_start) + 1]
    for name in sys.stdlib_module_names.intersection(names):
        loaded = getattr(sys.modules[name], "__spec__", None)
        own = PathFinder.find_spec(name, sys.path[:1])
        # A built-in or frozen module comes before any folder, and any file before a bare folder.
        if loaded and loaded.has_location and own and own.origin not in (None, loaded.origin):
            for part in [it for it in names if it.partition(".")[0] == name]:
                del sys.modules[part]


def _as_main(script: str) -> types.ModuleType:
    """Sets the process up as `python SCRIPT` would."""
    path = os.path.abspath(script)
    module = types.ModuleType("__main__")
    loader = SourceFileLoader("__main__", path)
    vars(module).update(__file__=path, __loader__=loader, __builtins__=builtins, __cached__=None)
    sys.modules["__main__"] = module
    _search_first(os.path.dirname(os.path.realpath(path)))
    return module


def _file() -> Callable[[], object]:
    try:
        with open(sys.argv[0], "rb") as file:
            source = file.read()
    except OSError as error:
        print(f"hopstep: cannot open {sys.argv[0]!r}: {error.strerror}", file=sys.stderr)
        sys.exit(2)
    namespace = vars(_as_main(sys.argv[0]))
    code = compile(source, namespace["__file__"], "exec", dont_inherit=True)
    # The file may be edited during a pause. An entry with no time is never read again.
    lines = io.StringIO(decode_source(source)).readlines()
    linecache.cache[code.co_filename] = (len(source), None, lines, code.co_filename)
    return functools.partial(exec, code, namespace)


def _module() -> Callable[[], object]:
    """What `python -m` itself calls. `runpy.run_module` would undo `__main__` before exit."""
    sys.modules["__main__"] = module = types.ModuleType("__main__")
    vars(module).update(__builtins__=builtins)
    _search_first(os.getcwd())
    return functools.partial(vars(runpy)["_run_module_as_main"], sys.argv.pop(1))


def _trace_new_threads() -> None:
    """In Python, as at exit a daemon thread is unwound, and a Rust frame below it would abort."""
    bootstrap, start = vars(threading.Thread)["_bootstrap_inner"], threading.Thread.start

    @functools.wraps(start)
    def start_for_step(self: threading.Thread) -> None:
        if (step := _core.searching_step()) is not None:
            vars(self)["_hopstep_step"] = step
        start(self)

    def traced(thread: threading.Thread) -> None:
        is_started = _core.start_script_thread()
        _core.serve_step(vars(thread).pop("_hopstep_step", None))
        try:
            bootstrap(thread)
        finally:
            if is_started:
                _core.end_script_thread()

    threading.Thread._bootstrap_inner = traced  # type: ignore[attr-defined]
    threading.Thread.start = start_for_step  # type: ignore[method-assign]
    _patches.after_import("concurrent.futures.thread", _pass_steps_to_jobs)


def _pass_steps_to_jobs(module: Any) -> None:
    """An `into` finds what its line has a pool launch, as it does in a worker."""
    item, make, run = module._WorkItem, module._WorkItem.__init__, module._WorkItem.run

    def make_for_step(self: Any, *args: Any) -> None:
        make(self, *args)
        self._hopstep_step = _core.searching_step()

    def run_for_step(self: Any, *args: Any) -> None:
        _core.serve_step(self._hopstep_step)
        try:
            run(self, *args)
        finally:
            _core.serve_step(None)
            # An error's traceback holds this frame.
            del self

    item.__init__, item.run = make_for_step, run_for_step


def main() -> None:
    route = os.environ.pop("HOPSTEP_DEBUG_SESSION", None)
    own_cluster = os.environ.pop("HOPSTEP_DEBUG_CLUSTER", None)
    del sys.argv[0]
    if route is None or not sys.argv:
        sys.exit("hopstep: run a script with `hopstep debug SCRIPT`")
    _hardcoded.install()
    _trace_new_threads()
    is_module = sys.argv[0] == "-m"
    prepare = functools.partial(_forget_shadowed, "runpy" if is_module else "site")
    try:
        _core.run_enlisted(route, own_cluster, prepare, _module() if is_module else _file())
    except SystemExit:
        raise
    except BaseException as error:
        # Python would show none of this module's frames.
        frames = error.__traceback__
        while frames and frames.tb_frame.f_globals is globals():
            frames = frames.tb_next
        sys.excepthook(type(error), error.with_traceback(frames), frames)
        sys.exit(130 if isinstance(error, KeyboardInterrupt) else 1)


if __name__ == "__main__":
    main()
