"""What all the pickles that one task loads have in common."""

import functools
from collections.abc import Mapping
from types import MappingProxyType
from typing import Any


class Script:
    """A worker's copy of the script's globals."""

    def __init__(self, names: dict[str, Any]) -> None:
        self.names = names
        # Those that came from arguments and values, and for which task.
        self.lent: dict[str, int] = {}
        # Those that the function came with, if they were constants.
        self.constants: dict[str, object] = {}
        # The containers that came empty.
        self.empty: set[str] = set()


class Turn:
    """`_core.turn` makes one for each task that needs it."""

    number: int
    script: Script | None = None
    # See `_changes`.
    changes: object = None
    refusals: dict[str, str] | None = None
    # See `_constants`: a name that a ref's value has had renewed, and one whose data is old there.
    renewed: str | None = None
    outdated: str | None = None
    constants: Mapping[str | None, dict[str, object]] = MappingProxyType({})

    @functools.cached_property
    def given(self) -> dict[str, object]:
        """The globals that its arguments and values came with, whether or not they were lent."""
        return {}

    def check(self, definition: str) -> None:
        if self.refusals and definition in self.refusals:
            raise RuntimeError(self.refusals[definition])
