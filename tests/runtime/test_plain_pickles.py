"""The extension's own pickler and unpickler for plain data, against Python's."""

import enum
import gc
import pickle
import random
import struct
import sys
from collections import OrderedDict

import pytest
from runtime_tasks import echo

import hopstep
from hopstep._core import _dump_plain, _load_plain

EDGES = [sign * 2**bits + off for sign in (1, -1) for bits in range(64) for off in (-1, 0, 1)]
INTS = [n for n in EDGES if -(2**63) <= n < 2**63]
FLOATS = [0.0, -0.0, 1.5, 5e-324, float("inf"), float("nan")]
LENGTHS = [0, 1, 2, 5, 22, 23, 24, 255, 256, 3000]


def atom(rng):
    length = rng.choice(LENGTHS)
    return rng.choice(
        [
            rng.choice([None, True, False]),
            rng.choice(INTS),
            rng.choice(FLOATS),
            "".join(rng.choices(rng.choice(["ab", "a\0é€😀"]), k=length)),
            rng.randbytes(length),
        ]
    )


def plain_value(rng, seen, depth=4):
    """It shares what it has `seen`, which may be a list or a dict that is still being filled."""
    kind = rng.choice(["atom", "seen", tuple, list, dict] if depth else ["atom"])
    if kind == "seen" and seen:
        return rng.choice(seen)
    items = (plain_value(rng, seen, depth - 1) for _ in range(rng.choice([0, 1, 2, 3, 4, 9])))
    if kind is list:
        seen.append(value := [])
        value.extend(items)
    elif kind is dict:
        seen.append(value := {})
        value.update((rng.choice([atom(rng), (atom(rng), 1)]), item) for item in items)
    else:
        seen.append(value := tuple(items) if kind is tuple else atom(rng))
    return value


def shape(value, seen):
    """Equal only for values with the same types, order, bits and shared containers."""
    if type(value) is float:
        return struct.pack("d", value)
    if type(value) not in (tuple, list, dict):
        return type(value), value
    if id(value) in seen:
        return seen[id(value)]
    seen[id(value)] = len(seen)
    items = [part for entry in value.items() for part in entry] if type(value) is dict else value
    return type(value), [shape(item, seen) for item in items]


def samples(count):
    rng = random.Random(1)
    return (plain_value(rng, []) for _ in range(count))


def test_both_unpicklers_read_back_what_was_written():
    written = 0
    for value in [INTS, [[]] * 3, [[n] for n in range(1100)] * 2, *samples(1500)]:
        if (data := _dump_plain(value)) is not None:
            written += 1
            assert shape(pickle.loads(data), {}) == shape(value, {})
            assert shape(_load_plain(data)[0], {}) == shape(value, {})
    # The rest are cycles that are entered at a tuple.
    assert written > 1400


def test_a_damaged_pickle_is_read_as_python_reads_it_or_not_at_all():
    rng, accepted = random.Random(2), 0
    pickles = [data for data in map(_dump_plain, samples(600)) if data and len(data) < 300]
    for _ in range(30_000):
        data = bytearray(rng.choice(pickles))
        for _ in range(rng.randint(1, 3)):
            at = rng.randrange(len(data))
            data[at : at + rng.randint(0, 2)] = rng.choices(b"()]}eut.hNK\0\x85\x86\x8a\x94")
        if loaded := _load_plain(bytes(data)):
            accepted += 1
            assert shape(loaded[0], {}) == shape(pickle.loads(data), {})
    assert accepted > 1000


def nested(depth):
    value = []
    for _ in range(depth):
        value = [value]
    return value


def own_tuple():
    value = ([],)
    value[0].append(value)
    return value


@pytest.mark.parametrize(
    "value",
    [
        2**63,
        -(2**63) - 1,
        "\ud800",
        bytes(64 << 10),
        {1},
        bytearray(1),
        OrderedDict(),
        enum.IntEnum("Lane", "A").A,
        nested(100),
        own_tuple(),
    ],
    ids=lambda value: type(value).__name__,
)
def test_anything_else_is_left_to_python(cluster, value):
    assert _dump_plain([1, value]) is None
    assert repr(hopstep.get(echo.remote([1, value]))) == repr([1, value])


def test_a_value_that_doubles_a_hundred_times_stays_small():
    levels = [[]]
    for _ in range(100):
        levels.append([levels[-1], levels[-1]])
    assert len(_dump_plain(levels)) < 1000


def test_many_records_share_their_keys():
    records = [{"kilometres": n, "kilograms": n} for n in range(50_000)]
    data = _dump_plain(records)
    assert len(data) < len(pickle.dumps(records, 5))
    assert _load_plain(data) == (records,)


def test_nothing_leaks():
    value = {"legs": [(2**40, 0.5, b"xy", "z" * 40)] * 2, "lane": "Lyon-Milan"}
    data = _dump_plain(value)
    before = sys.getallocatedblocks()
    for _ in range(10_000):
        assert _dump_plain(value) == data
        assert _load_plain(data) and not _load_plain(data[:-1])
    assert sys.getallocatedblocks() - before < 1000


def test_a_finaliser_may_use_values_while_one_is_read(cluster):
    rows = [[n] for n in range(5000)]
    outer, inner, read = hopstep.put(rows), hopstep.put({"km": 1}), []

    def on_collection(phase, info):
        read.append(hopstep.get(inner))

    gc.callbacks.append(on_collection)
    try:
        assert hopstep.get(outer) == rows
    finally:
        gc.callbacks.remove(on_collection)
    assert read and read == [{"km": 1}] * len(read)


def test_a_ref_that_appears_twice_is_one_object(cluster):
    ref = hopstep.put(7)
    first, keyed = hopstep.get(echo.remote([ref, {ref: 1}]))
    del ref
    assert first is next(iter(keyed))
    assert hopstep.get(first) == 7
