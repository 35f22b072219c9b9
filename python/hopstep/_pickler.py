"""cloudpickle, but code keeps its file's name, which tracebacks and breakpoints need."""

import copyreg
import io
from collections.abc import Callable
from types import CodeType
from typing import Any

import cloudpickle


def _reduce_code(code: CodeType) -> tuple[Callable[..., CodeType], tuple[object, ...]]:
    make, args = cloudpickle.Pickler.dispatch_table[CodeType](code)
    return _restore_code, (make, args, code.co_filename)


def _restore_code(make: type[CodeType], args: tuple[Any, ...], filename: str) -> CodeType:
    return make(*args).replace(co_filename=filename)


_REDUCERS = {**cloudpickle.Pickler.dispatch_table.maps[0], CodeType: _reduce_code}


class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, file: object, protocol: int) -> None:
        # It is asked about every object, and cloudpickle's own ChainMap answers in Python.
        self.dispatch_table = copyreg.dispatch_table | _REDUCERS
        super().__init__(file, protocol)


def dumps(value: object) -> bytes:
    file = io.BytesIO()
    Pickler(file, protocol=5).dump(value)
    return file.getvalue()
