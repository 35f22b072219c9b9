"""A reopened task draws what it drew, though it puts a generator's state back."""

import random

import hopstep
from support import PATIENCE


def fixed_sample():
    state = random.getstate()
    random.seed(1)
    sample = random.random()
    random.setstate(state)
    return sample


@hopstep.remote(record=True)
def quote():
    price = fixed_sample() + random.random()
    return price


def test_a_draw_after_setstate_is_the_records(s):
    price = hopstep.get(ref := quote.remote())
    assert s.open(hopstep.job(ref).id).next(timeout=PATIENCE).eval("price") == repr(price)
