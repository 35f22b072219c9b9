"""One client process: `python -m faultrun.actor FOLDER PART NAME GATEWAY SEED NODE...`."""

import contextlib
import random
import sys
import threading
import time
from pathlib import Path

import hopstep

from . import clients, engineer, neighbour, record

PARTS = {
    "plain": clients.plain,
    "drowsy": clients.plain,
    "neighbour": neighbour.neighbour,
    "steady": clients.steady,
    "saved": clients.saved,
    "watch": clients.watch,
    "audit": clients.audit,
    "engineer": engineer.engineer,
}


def connect(caller: record.Caller, gateway: str) -> None:
    """`init` fails at once while every node is down. The verdict asks why each try failed."""
    while True:
        with contextlib.suppress(ConnectionError):
            return caller.call(
                "init", lambda: hopstep.init(node=gateway), show=lambda _: None, gateway=gateway
            )
        time.sleep(0.5)


if __name__ == "__main__":
    folder, part, name, gateway, seed, *nodes = sys.argv[1:]
    caller = record.Caller(Path(folder), name)
    connect(caller, gateway)
    if part == "engineer":
        threading.Thread(target=caller.watch_gateways, daemon=True).start()
    PARTS[part](caller, random.Random(seed), tuple(nodes))
    caller.write("done")
