"""One client process: `python -m faultrun.actor FOLDER PART NAME GATEWAY SEED NODE...`."""

import random
import sys
from pathlib import Path

import hopstep

from . import clients, engineer, record

PARTS = {
    "plain": clients.plain,
    "saved": clients.saved,
    "watch": clients.watch,
    "audit": clients.audit,
    "engineer": engineer.engineer,
}

if __name__ == "__main__":
    folder, part, name, gateway, seed, *nodes = sys.argv[1:]
    caller = record.Caller(Path(folder), name)
    caller.call("init", lambda: hopstep.init(node=gateway), show=lambda _: None, gateway=gateway)
    PARTS[part](caller, random.Random(seed), tuple(nodes))
    caller.write("done")
