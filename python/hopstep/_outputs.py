"""The files that a client's imports have opened to write, and that it still has open.

On the client's machine, a worker's import would empty them.
"""

import builtins
import contextlib
import fcntl
import io
import os
import re
import threading
from collections.abc import Iterator
from typing import Any

from hopstep import _core

# A path, and its inode.
File = tuple[str, int]

_WRITING = re.compile(r"""["']w[bt]?["']""")

# In a client. It is read again only after an import, so the script's own files make no new state.
_files: list[File] = []
_writers: list[str] = []


def describe() -> list[File]:
    global _files, _writers
    texts = _core.imported_texts()
    writers = [name for name in texts if name != "__main__" and _WRITING.search(texts[name])]
    if writers != _writers:
        _files, _writers = sorted(_open_to_write()), writers
    return _files


def _open_to_write() -> Iterator[File]:
    for number in [it for it in map(int, os.listdir("/proc/self/fd")) if it > 2]:
        with contextlib.suppress(OSError):
            path = os.readlink(f"/proc/self/fd/{number}")
            mode = fcntl.fcntl(number, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND)
            if mode == os.O_WRONLY and os.path.isfile(path):
                yield path, os.fstat(number).st_ino


_open = io.open
# In a worker: the client's files, and those of them that its import has opened.
_this_thread = threading.local()


def _open_sparing(file: Any, mode: str = "r", *args: Any, **options: Any) -> Any:
    path = _clients(file) if mode in ("w", "wb", "wt") and len(args) < 6 else None
    if not path or options.get("opener"):
        return _open(file, mode, *args, **options)
    # The client's import has written the same, such as a header.
    options["opener"] = _open_scratch
    opened = _open(file, mode, *args, **options)
    _this_thread.opened.append((opened, path))
    return opened


def _open_scratch(*_: object) -> int:
    import tempfile

    with tempfile.TemporaryFile() as scratch:
        return os.dup(scratch.fileno())


def _clients(file: Any) -> str | None:
    with contextlib.suppress(OSError, TypeError, ValueError):
        path = os.path.realpath(os.fsdecode(file))
        if (path, os.stat(path).st_ino) in getattr(_this_thread, "files", ()):
            return path
    return None


@contextlib.contextmanager
def spared(files: list[File]) -> Iterator[None]:
    """Around an import that the client has had. What tasks write afterwards is appended."""
    _this_thread.files, _this_thread.opened = files, []
    holders = [it for it in (builtins, io) if it.open is _open]
    for holder in holders:
        holder.open = _open_sparing  # type: ignore[attr-defined]
    try:
        yield
    finally:
        _this_thread.files = ()
        for holder in [it for it in holders if it.open is _open_sparing]:
            holder.open = _open  # type: ignore[attr-defined]
        for opened, path in [it for it in _this_thread.opened if not it[0].closed]:
            opened.flush()
            with _open(path, "ab") as real:
                os.dup2(real.fileno(), opened.fileno(), inheritable=False)
