"""Generators of random numbers that hold no seed of the program's choosing.

Copies of one would give every worker the same numbers, where the program expects different ones.
"""

import collections
import functools
import gc
import hashlib
import os
import pickle
import pkgutil
import random
import sys
import threading
import weakref
from typing import Any

from hopstep import _core

# A Mersenne Twister's position once it has been seeded.
_UNDRAWN = 624
# numpy takes 128 bits from the system when it is given no seed.
_SYSTEM_SEEDS = range(1 << 64, 1 << 128)
# About half of the draws that are searched for a generator's place.
_MOST_DRAWS = 1 << 21
_MOST_GIVEN = 1024
_NEVER_GIVEN = None, None, 0, False, False

# By id. Nothing in their state tells them from seeded ones.
_unseeded: weakref.WeakValueDictionary[int, random.Random] = weakref.WeakValueDictionary()
_seeded: weakref.WeakValueDictionary[int, random.Random] = weakref.WeakValueDictionary()
# By id: the latest that launches were given, each with its state then, how often that has
# been repeated, whether it is unseeded, and whether nothing else held its seed.
_given = collections.OrderedDict[int, tuple[object, bytes, int, bool, bool]]()
_giving = threading.RLock()
os.register_at_fork(after_in_child=_giving._at_fork_reinit)  # type: ignore[attr-defined]


def watch_seeds() -> None:
    for it in list(vars(sys.modules.get("__main__", sys)).values()):
        if issubclass(type(it), random.Random) and _core.has_long_seed(
            random.Random.getstate(it)[1]
        ):
            _note(it, False)
    seed, setstate = random.Random.seed, random.Random.setstate

    @functools.wraps(seed)
    def note_seed(self: random.Random, a: Any = None, version: int = 2) -> None:
        seed(self, a, version)
        _note(self, a is not None)

    @functools.wraps(setstate)
    def note_state(self: random.Random, state: Any) -> None:
        setstate(self, state)
        _note(self, True)

    random.Random.seed = note_seed  # type: ignore[method-assign]
    random.Random.setstate = note_state  # type: ignore[method-assign]


def _note(generator: random.Random, is_seeded: bool) -> None:
    (_unseeded if is_seeded else _seeded).pop(id(generator), None)
    (_seeded if is_seeded else _unseeded)[id(generator)] = generator
    if is_seeded:
        _core.note_reset(generator)


def is_each_workers(generator: Any, is_changed: bool) -> bool:
    """For one that a module's import has made."""
    if not isinstance(generator, random.Random):
        return is_unseeded(generator)
    # If it is older than the import of hopstep, only its position shows a seed.
    is_just_seeded = is_changed and random.Random.getstate(generator)[1][-1] == _UNDRAWN
    return is_unseeded(generator) or not (id(generator) in _seeded or is_just_seeded)


def kinds() -> tuple[type, ...]:
    numpy = sys.modules.get("numpy.random")
    return random.Random, *filter(
        None, (getattr(numpy, it, None) for it in ("Generator", "RandomState"))
    )


def reduce(generator: Any, is_held_by_code: bool, is_argument: bool) -> object:
    """A library's is each process's own. One with no seed is seeded anew if it has many copies."""
    for module, name in ("random", "_inst"), ("numpy.random.mtrand", "_rand"):
        if generator is getattr(sys.modules.get(module), name, None):
            return pkgutil.resolve_name, (f"{module}:{name}",)
    if is_held_by_code:
        return _anew(generator, None) if is_unseeded(generator) else NotImplemented
    with _giving:
        seed = _next_seed(generator) if is_argument else None
    if seed is not None:
        return _anew(generator, seed)
    if is_argument and type(generator) is random.Random and is_unseeded(generator):
        return _unseeded_copy, (generator.getstate(), vars(generator).copy())
    return NotImplemented


def _unseeded_copy(state: Any, variables: dict[str, object]) -> random.Random:
    """A plain copy would pass for seeded, so its task's launches would all draw alike."""
    generator = random.Random()
    generator.setstate(state)
    vars(generator).update(variables)
    _note(generator, False)
    return generator


def _anew(generator: Any, seed: bytes | None) -> object:
    if isinstance(generator, random.Random):
        return type(generator), ()
    return _new_of_numpy, (type(generator), type(generator._bit_generator), seed)


def _next_seed(generator: Any) -> bytes | None:
    """If it is unseeded and an earlier launch had it in this state, which a plain call moves on.

    numpy's may only look unseeded, so this comes from its state, and is the same in each run.
    """
    if type(generator) not in kinds():
        return None
    is_numpys = type(generator) is not random.Random
    state = pickle.dumps(generator._bit_generator.state if is_numpys else generator.getstate())
    _, before, count, is_renewed, was_unheld = _given.pop(id(generator), _NEVER_GIVEN)
    count = count + 1 if state == before else 0
    # That can be slow to tell.
    is_renewed = is_unseeded(generator, was_unheld) if count == 1 else count > 1 and is_renewed
    # This launch's pickler may still hold the seed when another thread's launch comes.
    is_unheld = is_numpys and not count and _count_holders(generator._bit_generator._seed_seq) == 0
    _given[id(generator)] = generator, state, count, is_renewed, is_unheld
    if len(_given) > _MOST_GIVEN:
        _given.popitem(last=False)
    # The first launch's task has this state too, and may launch as well.
    place = b"%d %d" % (_core.launch_depth(), count)
    return hashlib.blake2b(place + state, digest_size=16).digest() if is_renewed else None


def _new_of_numpy(kind: type, bits: type, seed: bytes | None = None) -> object:
    return kind(bits(seed and int.from_bytes(seed)))


def is_unseeded(generator: Any, was_unheld: bool = False) -> bool:
    """False if that cannot be told."""
    if isinstance(generator, random.Random):
        return id(generator) in _unseeded or isinstance(generator, random.SystemRandom)
    bits = generator._bit_generator
    sequence = bits._seed_seq
    others = 0 if was_unheld else _count_holders(sequence)
    if others is None or (others and others != _count_relatives(sequence)):
        return False
    # It may have been given a state since. Drawing leaves a PCG's increment alone.
    now, first = bits.state["state"], type(bits)(sequence).state["state"]
    if "inc" in now:
        return bool(now["inc"] == first["inc"])
    return _comes_from(bits, type(bits)(sequence))


def _count_holders(sequence: Any) -> int | None:
    """Of its seed, if that may be the system's. A program that chose so long a one holds it too."""
    # No local may hold it, as another launching thread would count that.
    if type(getattr(sequence, "entropy", None)) is not int or sequence.entropy not in _SYSTEM_SEEDS:
        return None
    unheld = type(sequence)()
    return sys.getrefcount(sequence.entropy) - sys.getrefcount(unheld.entropy)


def _count_relatives(sequence: Any) -> int:
    """`spawn` gives each the same entropy. None counts if two are copies, which is on purpose."""
    if not (sequence.spawn_key or sequence.n_children_spawned):
        return 0
    keys = [it.spawn_key for it in gc.get_referrers(sequence.entropy) if type(it) is type(sequence)]
    return len(keys) - 1 if len(set(keys)) == len(keys) else 0


def _comes_from(bits: Any, fresh: Any) -> bool:
    """Whether its next numbers are among the first that the fresh one gives."""
    twin = type(bits)(0)
    twin.state = bits.state
    wanted, given, count = twin.random_raw(4).tobytes(), b"", 1 << 10
    while wanted not in given and count <= _MOST_DRAWS:
        given, count = given[-len(wanted) :] + fresh.random_raw(count).tobytes(), count * 2
    return wanted in given
