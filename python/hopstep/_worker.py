"""The fork server, which a node starts. All that is imported here is shared by its workers."""

import contextlib
import faulthandler
import gc
import os
import sys

from hopstep import _core, _ray
from hopstep._debugged import _hardcoded, _loops, _paced, _subprocesses  # noqa: F401
from hopstep._files import handlers
from hopstep._files import worker as _files
from hopstep._modules import _counters  # noqa: F401
from hopstep._pickles import _classes, _errors  # noqa: F401
from hopstep._workers import (
    _cores,
    _importer,
    _output,
    _pools,
    _preload,
    _threads,
)

__getattr__ = _classes.of_script

_folder = "."


def _report_crashes(descriptor: int, all_threads: bool) -> None:
    # Listing C frames can hang a process that crashed inside `malloc`.
    options = {"c_stack": False} if sys.version_info >= (3, 14) else {}
    faulthandler.enable(descriptor, all_threads, **options)


def _prepare_worker(is_shared: bool, env: dict[str, str], crash_report: int) -> None:
    _report_crashes(crash_report, all_threads=not is_shared)
    if not _importer.is_in_working_dir:
        # A deploy may have put another folder in its place.
        with contextlib.suppress(OSError):
            os.chdir(_folder)
    _importer.set_variables(env)
    if is_shared:
        _cores.install()
    _core.watch_contexts()
    _preload.prepare_worker()


def main() -> None:
    global _folder
    if python := os.environ.pop("HOPSTEP_PY_EXECUTABLE", None):
        _core.change_python(python)
    _folder = os.environ.pop("HOPSTEP_NODE_FOLDER", _folder)
    # Before any library, as one that handles such signals itself must see them first.
    _report_crashes(2, all_threads=False)
    _pools.install()
    # A preloaded library may keep the `open` that it finds, as numpy does.
    _files.replace_open()
    # A library's logger keeps the stream that it finds as it is imported.
    sys.stdout, sys.stderr = _output.TaskStream(sys.stdout), _output.TaskStream(sys.stderr)
    _output.allow_syncs()
    _hardcoded.install()
    _threads.install()
    handlers.install()
    sys.meta_path.insert(0, _ray.Alias)
    # A collection would write to every shared object, and so copy its page.
    gc.freeze()
    _core.serve(_prepare_worker)


if __name__ == "__main__":
    main()
