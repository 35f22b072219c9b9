"""Breakpoints that are written in the code."""

import sys

from hopstep import _core
from hopstep._workers import _patches


def install() -> None:
    sys.breakpointhook = _core.breakpoint
    # pdb has no terminal here, and would end the task.
    _patches.after_import("pdb", lambda pdb: setattr(pdb, "set_trace", _core.breakpoint))
