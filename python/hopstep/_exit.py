"""What the end of a script would do for a worker's threads, exit handlers and files."""

import atexit
import contextlib
import gc
import io
import sys
import threading


def _depth(file: io.IOBase) -> int:
    """Text is closed before the compressor under it, and that before its buffer."""
    if isinstance(file, io.TextIOBase):
        return 0
    if isinstance(file, io.RawIOBase):
        return 3
    return 2 if type(file).__module__ == "_io" else 1


def clean_up() -> None:
    threading._shutdown()  # type: ignore[attr-defined]
    atexit._run_exitfuncs()
    # The fork server's objects are frozen, so these are only the ones that tasks have made.
    files = [it for it in gc.get_objects() if io.IOBase.__base__ in type(it).__mro__]
    for file in sorted(files, key=_depth):
        with contextlib.suppress(Exception):
            file.close()
    for stream in sys.__stdout__, sys.__stderr__:
        with contextlib.suppress(Exception):
            stream.flush()  # type: ignore[union-attr]
