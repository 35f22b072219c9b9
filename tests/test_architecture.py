"""The architecture page leads to code that exists."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
PAGE = (ROOT / "docs/architecture.md").read_text()


def test_every_path_exists():
    paths = re.findall(r"`(\w+/src/[\w/.]*)`", PAGE)
    assert paths
    assert [path for path in paths if not (ROOT / "crates" / path).exists()] == []


def test_every_function_is_in_the_file_that_is_named_with_it():
    named = re.findall(r"`(\w+)` in\s+`(\w+/src/[\w/]+\.rs)`", PAGE)
    assert named
    missing = [
        (function, path)
        for function, path in named
        if not re.search(rf"\b(fn|enum) {function}\b", (ROOT / "crates" / path).read_text())
    ]
    assert missing == []
