"""State that native code keeps to itself, where a walk over references cannot see it."""

import _random
import io
import pickle
import random
from collections.abc import Callable
from typing import Any

# A Mersenne Twister's position once it has been seeded.
_UNDRAWN = 624
# numpy seeds a generator with 128 bits from the system when it is given no seed.
_LARGEST_CHOSEN_SEED = 1 << 64


def _contents(file: io.StringIO | io.BytesIO) -> object:
    return None if file.closed else (file.getvalue(), file.tell())


_READERS: dict[tuple[str, str], Callable[[Any], object]] = {
    ("_random", "Random"): _random.Random.getstate,
    ("numpy.random.bit_generator", "BitGenerator"): lambda bits: pickle.dumps(bits.state),
    ("_io", "StringIO"): _contents,
    ("_io", "BytesIO"): _contents,
}


def reader(kind: type) -> Callable[[Any], object] | None:
    """A function that gives the hidden state of such an object, as a value with a hash."""
    names = ((base.__module__, base.__name__) for base in kind.__mro__)
    return next((_READERS[name] for name in names if name in _READERS), None)


def is_drawn_from(target: Any) -> bool:
    """Whether it is a generator of random numbers that holds no seed of the program's choosing.

    Copies of it would give every worker the same numbers, where the program expects different ones.
    """
    if isinstance(target, random.Random):
        return _random.Random.getstate(target)[-1] != _UNDRAWN
    if not type(target).__module__.startswith("numpy.random."):
        return False
    bits = getattr(target, "_bit_generator", target)
    entropy = getattr(getattr(bits, "_seed_seq", None), "entropy", None)
    if entropy is None and hasattr(bits, "state"):
        return bool(bits.state["state"].get("pos") != _UNDRAWN)
    return isinstance(entropy, int) and entropy >= _LARGEST_CHOSEN_SEED


def restore(target: Any, copy: Any) -> bool:
    """Gives `target` the hidden state of `copy`. False if it has none."""
    if type(target).__module__.startswith("numpy.random."):
        ours, theirs = (getattr(it, "_bit_generator", it) for it in (target, copy))
        if hasattr(target, "set_state"):
            target.set_state(copy.get_state(legacy=False))
        elif hasattr(ours, "state"):
            ours.state = theirs.state
        return True
    if reader(type(target)):
        target.__setstate__(copy.__getstate__())
        return True
    return False
