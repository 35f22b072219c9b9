"""The CPU work of every task: a spot-market simulation that sets a surcharge.

The market is a multiplicative random walk, so its end state also has a closed form.
"""

import functools
import time

MODULUS = 2**31 - 1
MULTIPLIER = 48271
MAX_SURCHARGE_CENTS = 500


def simulate(state: int, steps: int) -> int:
    for _ in range(steps):
        state = state * MULTIPLIER % MODULUS
    return state


def predict(state: int, steps: int) -> int:
    """What `simulate` returns, without the work."""
    return state * pow(MULTIPLIER, steps, MODULUS) % MODULUS


def surcharge_cents(state: int) -> int:
    return state % MAX_SURCHARGE_CENTS


@functools.cache
def steps_per_ms() -> int:
    """How fast this machine simulates: the median of 21 trials, in CPU time."""
    steps, took_ns = 50_000, []
    for _ in range(21):
        started = time.thread_time_ns()
        simulate(1, steps)
        took_ns.append(time.thread_time_ns() - started)
    return round(steps * 1e6 / sorted(took_ns)[10])
