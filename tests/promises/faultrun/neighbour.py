"""A client with a checkout of its own, a batch, and a large table that its tasks write to."""

import contextlib
import importlib
import itertools
import random
import sys

import numpy

import hopstep

from . import record

BATCH = 300
TABLE = 2_500_000
"""Numbers of eight bytes."""
CHECKOUT = """
import time
import hopstep

RATE = {rate}
SURCHARGE = 0

@hopstep.remote(max_retries=-1)
def item(km):
    time.sleep(0.005)
    return km * RATE + SURCHARGE

@hopstep.remote(max_retries=-1, scheduling_strategy="SPREAD")
def revalue(table):
    table += RATE
    return int(table.sum())
"""


def neighbour(caller: record.Caller, draw: random.Random, nodes: tuple[str, ...]) -> None:
    """Every neighbour's module has the same name. It is edited, reloaded and set up by turns."""
    checkout = caller.folder / "checkouts" / caller.actor
    checkout.mkdir(parents=True)
    sys.path.insert(0, str(checkout))
    sys.dont_write_bytecode = True
    table = hopstep.put(numpy.ones(TABLE, dtype="int64"))

    def check(what, refs, answer):
        with contextlib.suppress(Exception):
            caller.call("get", lambda: [sum(hopstep.get(refs))], what=what, answer=answer)

    for number in itertools.takewhile(lambda _: caller.running(), itertools.count()):
        if number % 4 == 0:
            (checkout / "tariff.py").write_text(CHECKOUT.format(rate=draw.randrange(10**6)))
            importlib.invalidate_caches()
            tariff = importlib.reload(importlib.import_module("tariff"))
        if number % 4 == 2:
            tariff.SURCHARGE = draw.randrange(100)
        answer = sum(km * tariff.RATE + tariff.SURCHARGE for km in range(BATCH))
        check("batch", [tariff.item.remote(km) for km in range(BATCH)], answer)
        readers = [tariff.revalue.remote(table) for _ in nodes]
        check("table", readers, len(nodes) * TABLE * (1 + tariff.RATE))
