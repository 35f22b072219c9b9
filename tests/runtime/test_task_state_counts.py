"""No two workers hand out one number from a module's `itertools.count`."""

import pytest
from state_scripts import runner
from test_task_state_effects import TRIED

run = pytest.fixture(runner)

MODULE = """
import functools, itertools
next_id, draw = itertools.count(5).__next__, functools.partial(next, itertools.count())
IDS = itertools.count(1)
FIRST = next(IDS)
class Order:
    ids = itertools.count(1)
def take(): return next(IDS)
def take_of_class(): return next(Order.ids)
def read(): return IDS and FIRST
"""


@pytest.mark.parametrize(
    ("script", "said"),
    [
        ("print(tried(m.take), tried(m.take_of_class))", "StateError StateError"),
        ("print(tried(lambda: m.next_id()), tried(lambda: m.draw()))", "StateError StateError"),
        ("hopstep.per_worker('m.next_id'), print(tried(lambda: m.next_id()))", "5"),
        ("m.take(), print(tried(m.take))", "StateError"),
        ("for _ in range(4): m.take(), tried(m.read)\nprint(tried(m.take))", "StateError"),
        ("for _ in range(4): m.take(), print(tried(m.read), end='')", "1111"),
        ("hopstep.per_worker('m.IDS'), print(tried(m.take))", "2"),
    ],
)
def test_a_task_that_takes_a_number_raises_unless_that_is_meant(run, script, said):
    assert run(TRIED + script, "", {"m": MODULE}).strip() == said
