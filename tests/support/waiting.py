"""Waiting for something to become true."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

PATIENCE = 30
"""For what must happen, but has no promised deadline."""


def eventually(probe: Callable[[], T], timeout: float = 20.0, what: str = "") -> T:
    """Calls `probe` until it returns something true, and returns that."""
    deadline = time.monotonic() + timeout
    while not (seen := probe()):
        if time.monotonic() > deadline:
            raise AssertionError(f"waited {timeout} s for {what or probe}; last saw {seen!r}")
        time.sleep(0.02)
    return seen
