"""cloudpickle, but code keeps its file's name, which tracebacks and breakpoints need."""

import io
from collections import ChainMap
from collections.abc import Callable
from types import CodeType
from typing import Any, ClassVar

import cloudpickle


def _reduce_code(code: CodeType) -> tuple[Callable[..., CodeType], tuple[object, ...]]:
    make, args = cloudpickle.Pickler.dispatch_table[CodeType](code)
    return _restore_code, (make, args, code.co_filename)


def _restore_code(make: type[CodeType], args: tuple[Any, ...], filename: str) -> CodeType:
    return make(*args).replace(co_filename=filename)


class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    dispatch_table: ClassVar = ChainMap(
        {CodeType: _reduce_code}, *cloudpickle.Pickler.dispatch_table.maps
    )


def dumps(value: object) -> bytes:
    file = io.BytesIO()
    Pickler(file, protocol=5).dump(value)
    return file.getvalue()
