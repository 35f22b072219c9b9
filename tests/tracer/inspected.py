"""Tasks with values that are hard to look at."""

import dataclasses
import itertools
import mmap
import os
import random
import threading
import time
import weakref

import numpy

import hopstep

ORDINARY = [
    None,
    -1.5,
    "it's\n\x1b[2J\ud800",
    b"\x00",
    ((), (1,), [[]], set(), frozenset({1}), {2}),
    {"lane": "X", (1, 2): {"km": 10**30}},
    range(3),
    list(range(2000)),
]


@dataclasses.dataclass
class Leg:
    lane: str
    km: int


class Counted:
    __slots__ = ("looks",)

    def __init__(self):
        self.looks = 0

    def __repr__(self):
        self.looks += 1
        return f"Counted({self.looks})"

    @property
    def price(self):
        self.looks += 1
        return 7

    def __eq__(self, other):
        self.looks += 1
        return False

    def __hash__(self):
        return hash("key")


class Unprintable:
    def __init__(self, action):
        self.action = action

    def __repr__(self):
        return self.action()


@hopstep.remote
def child():
    return 1


@hopstep.remote
def delicate(path):
    """Returns all that an expression might have disturbed."""
    items, numbers, counted = [1, 2, 3], itertools.count(), Counted()
    generator, keyed, dice = (i for i in range(3)), {counted: 1}, random.Random(1)
    shared, lock, ref = mmap.mmap(-1, 4), threading.Lock(), child.remote()
    with open(path, "r+b", buffering=0) as file:
        rest = None  # @delicate
        rest = file.read()
    state = (items, next(numbers), counted.looks, list(generator), len(keyed), dice.random())
    return (*state, shared[:], lock.locked(), hopstep.get(ref), rest)


@hopstep.remote
def ordinary(index):
    value = ORDINARY[index]
    return value  # @ordinary


@hopstep.remote
def structured():
    leg, array, counted = Leg("X", 12), numpy.arange(3), Counted()
    table = {"legs": [leg], "count": 1}
    local = threading.local()
    local.user = "ada"
    return len((array, counted, table))  # @structured


@hopstep.remote
def awkward():
    huge, text, number = list(range(1_000_000)), "x" * 10_000_000, 1 << 100_000
    cyclic, deep = {"name": "loop"}, []
    cyclic["self"] = cyclic
    for _ in range(10_000):
        deep = [deep]
    broken, endless = Unprintable(lambda: 1 / 0), Unprintable(lambda: time.sleep(99))
    leg = Leg("X", 12)
    return len((huge, text, number, broken, endless, leg))  # @awkward


@hopstep.remote
def wrecking():
    fatal, plain = Unprintable(lambda: os._exit(1)), [1]
    return len((fatal, plain))  # @wrecking


@hopstep.remote
def drops():
    leg = Leg("X", 12)
    watcher = weakref.ref(leg)
    del leg  # @drops
    return watcher() is None


@hopstep.remote
def keeps_locals(lane, km):
    parameters = locals()
    refs = [child.remote() for _ in parameters]

    def closure():
        return lane, refs  # @closure

    closure()
    return sorted(parameters)
