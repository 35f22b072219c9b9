"""Finding a line by the `# @name` comment at its end, so that tests hold no line numbers."""

import inspect
import os
import re
from pathlib import Path
from types import ModuleType

Source = str | os.PathLike[str] | ModuleType


def _path(source: Source) -> Path:
    return Path(inspect.getfile(source) if isinstance(source, ModuleType) else source)


def line_of(source: Source, marker: str) -> int:
    """The number of the one line of a file or module that ends in `# @marker`."""
    pattern = re.compile(rf"#\s*@{re.escape(marker)}\s*$")
    lines = _path(source).read_text(encoding="utf-8").splitlines()
    found = [number for number, line in enumerate(lines, 1) if pattern.search(line)]
    assert len(found) == 1, f"{_path(source)} has {len(found)} lines marked @{marker}"
    return found[0]


def location_of(source: Source, marker: str) -> str:
    """That line as `break_at` takes it."""
    return f"{_path(source)}:{line_of(source, marker)}"
