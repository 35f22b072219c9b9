"""cloudpickle, but code keeps its file's name, which tracebacks and breakpoints need."""

import io
import marshal
from collections import ChainMap
from collections.abc import Callable
from types import CodeType

import cloudpickle


def _reduce_code(code: CodeType) -> tuple[Callable[[bytes], CodeType], tuple[bytes]]:
    # Later versions of the format depend on reference counts, so equal code would hash apart.
    return marshal.loads, (marshal.dumps(code, 2),)


class _Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    dispatch_table = ChainMap({CodeType: _reduce_code}, *cloudpickle.Pickler.dispatch_table.maps)


def dumps(value: object, protocol: int = 5) -> bytes:
    file = io.BytesIO()
    _Pickler(file, protocol).dump(value)
    return file.getvalue()
