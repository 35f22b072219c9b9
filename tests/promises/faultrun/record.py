"""The record of a run: rows of JSON in any number of files, timed by each machine's clock."""

import itertools
import json
import os
import time
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace

import psutil

_serial = itertools.count()


class Row(SimpleNamespace):
    """One row. A field that it lacks reads as None."""

    def __getattr__(self, name: str) -> None:
        if name.startswith("__"):
            raise AttributeError(name)


def write(folder: str | Path, kind: str, part: str = "record", **fields: object) -> None:
    row = {"kind": kind, "at": time.time(), "pid": os.getpid(), **fields}
    with open(f"{folder}/{part}.jsonl", "ab", buffering=0) as file:
        file.write(json.dumps(row).encode() + b"\n")


def read(folder: Path, part: str = "*") -> list[Row]:
    """The rows of every part in or below the folder. A part may be there twice, or end torn."""
    clocks = folder / "offsets.json"
    offsets = json.loads(clocks.read_text()) if clocks.exists() else {}
    lines = {
        line: offsets.get(file.stem, 0)
        for file in folder.rglob(f"{part}.jsonl")
        for line in file.read_text().split("\n")[:-1]
    }
    rows = ((json.loads(line), offset) for line, offset in lines.items())
    corrected = (Row(**row | {"at": row["at"] - offset}) for row, offset in rows)
    return sorted(corrected, key=lambda row: row.at)


class Caller:
    """Makes calls, and records what each sent and what came back."""

    def __init__(self, folder: Path, actor: str) -> None:
        self.folder, self.actor = folder, actor

    def write(self, kind: str, **fields: object) -> None:
        write(self.folder, kind, actor=self.actor, **fields)

    def running(self) -> bool:
        return not (self.folder / "stop").exists()

    def watch_gateways(self, label: str | None = None) -> None:
        """Records where this process is connected, which no call tells."""
        before = None
        while True:
            ends = (it.raddr for it in psutil.Process().net_connections("tcp4") if it.raddr)
            now = sorted({f"{end.ip}:{end.port}" for end in ends})
            if now != before:
                self.write("gateways", part="gateways", addresses=now, label=label)
            before = now
            time.sleep(0.2)

    def call(self, op: str, action: Callable, show: Callable = lambda got: got, **sent: object):
        call = f"{self.actor}/{os.getpid()}/{next(_serial)}"
        self.write("sent", call=call, op=op, **sent)
        try:
            got = action()
        except Exception as error:
            self.write("back", call=call, error=type(error).__name__, text=str(error)[-400:])
            raise
        self.write("back", call=call, got=show(got))
        return got
