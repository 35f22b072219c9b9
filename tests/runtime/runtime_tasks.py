"""Tasks that several test files use. Files stand in for clocks, so no test depends on speed."""

import os
import time
from pathlib import Path

import hopstep


def block_until(gate: Path) -> None:
    while not gate.exists():
        time.sleep(0.01)


def announce(path: Path, text: object) -> None:
    """Makes the file appear whole."""
    draft = path.with_name(f"{path.name}.{os.getpid()}")
    draft.write_text(str(text))
    draft.rename(path)


@hopstep.remote
def echo(value):
    return value


@hopstep.remote
def add(a, b=0):
    return a + b


@hopstep.remote
def gated(gate, value=None):
    block_until(gate)
    return value


@hopstep.remote
def whoami():
    return hopstep.current()


@hopstep.remote
def fail(error):
    raise error


@hopstep.remote
def spin(started=None):
    if started is not None:
        announce(started, os.getpid())
    while True:
        pass
