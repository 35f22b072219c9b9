"""One client process: `python -m faultrun.actor FOLDER PART NAME GATEWAY SEED NODE...`."""

import random
import sys
import threading
import time
from pathlib import Path

import psutil

import hopstep

from . import clients, engineer, record

PARTS = {
    "plain": clients.plain,
    "saved": clients.saved,
    "watch": clients.watch,
    "audit": clients.audit,
    "engineer": engineer.engineer,
}


def watch_gateways(caller: record.Caller) -> None:
    """Records where this process is connected, which no call tells."""
    before = None
    while True:
        ends = (it.raddr for it in psutil.Process().net_connections("tcp4") if it.raddr)
        now = sorted({f"{end.ip}:{end.port}" for end in ends})
        if now != before:
            caller.write("gateways", part="gateways", addresses=now)
        before = now
        time.sleep(0.2)


if __name__ == "__main__":
    folder, part, name, gateway, seed, *nodes = sys.argv[1:]
    caller = record.Caller(Path(folder), name)
    caller.call("init", lambda: hopstep.init(node=gateway), show=lambda _: None, gateway=gateway)
    if part == "engineer":
        threading.Thread(target=watch_gateways, args=[caller], daemon=True).start()
    PARTS[part](caller, random.Random(seed), tuple(nodes))
    caller.write("done")
