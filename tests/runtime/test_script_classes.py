"""Classes that go by value: every change to one reaches the next task, and no task's own does."""

import abc
import collections
import dataclasses
import datetime
import enum
import typing

import pytest
from runtime_tasks import echo

import hopstep
from support import run_script


def usual_values():
    class Mode(enum.Enum):
        ROAD = 1
        RAIL = 2

    class Hub(typing.NamedTuple):
        name: str
        docks: int = 1

    class Priced(abc.ABC):
        @abc.abstractmethod
        def price(self): ...

    @dataclasses.dataclass(frozen=True, slots=True)
    class Leg:
        km: int
        mode: Mode = Mode.ROAD

    @dataclasses.dataclass(order=True)
    class Route(Priced):
        legs: list[Leg] = dataclasses.field(default_factory=list)
        via: Hub | None = None
        RATE: typing.ClassVar[int] = 7
        OPENED = datetime.date(2020, 1, 1)

        def price(self, *, toll=0):
            return sum(self.RATE * leg.km for leg in self.legs) + toll

        @property
        def length(self):
            return len(self.legs)

        @classmethod
        def direct(cls, km):
            return cls([Leg(km)])

    return [Mode.RAIL, Hub("Leeds"), Leg(3), Route.direct(4), collections.namedtuple("P", "x")(1)]


def test_usual_classes_go_there_and_back(cluster):
    values = usual_values()
    for _ in range(3):
        assert hopstep.get([echo.remote(value) for value in values]) == values


CHANGES = """
    import hopstep

    RATE = 1

    def surcharge():
        return RATE

    def make(toll):
        class Base:
            def fixed(self, fee=0, *, tax=0):
                return toll + fee + tax

        def set_toll(value):
            nonlocal toll
            toll = value

        return Base, set_toll

    Base, set_toll = make(0)

    class Leg(Base):
        KM = 0

        def price(self):
            return self.KM + surcharge() + self.fixed() + (LATER if self.KM else 0)

    @hopstep.remote
    def price(leg):
        return leg.price()

    changes = [
        "pass",
        "RATE = 2",
        "RATE = 2.0",
        "LATER = 0; Leg.KM = 10",
        "LATER = 20",
        "set_toll(100)",
        "Base.fixed.__defaults__ = (1000,)",
        "Base.fixed.__kwdefaults__['tax'] = 5000",
        "surcharge.__code__ = (lambda: 3).__code__",
        "surcharge = lambda: 4",
        "Base.fixed = lambda self: 9",
        "TABLE = [1]; surcharge = lambda: sum(TABLE)",
        "TABLE.append(2)",
    ]
    for change in changes:
        exec(change)
        prices = hopstep.get([price.remote(Leg()) for _ in range(20)])
        assert set(map(repr, prices)) == {repr(Leg().price())}, (change, prices)
"""


def test_every_change_to_a_class_reaches_the_next_task(shared_cluster, write_script):
    run_script(write_script(CHANGES), cluster=shared_cluster)


@pytest.mark.parametrize(
    ("held", "read", "change"),
    [
        ("{'km': 1}.get", "self.HELD('km')", "Leg.HELD.__self__['km'] = 2"),
        ("decimal.Context(3)", "self.HELD.divide(1, 3)", "Leg.HELD.prec = 6"),
        ("True", "hasattr(self, 'KEPT')", "del Leg.HELD; Leg.KEPT = True"),
        ("TypeVar('T', bound=Zone)", "self.HELD.__bound__.hours", "Zone.hours = 2"),
        ("time(tzinfo=Zone())", "self.HELD.tzinfo.hours", "Leg.HELD.tzinfo.hours = 2"),
        ("0", "len(self._done_)", "Leg._done_.append(Leg._due_.pop())"),
    ],
)
def test_a_change_that_is_hard_to_see_is_seen(held, read, change, shared_cluster, write_script):
    script = f"""
        import decimal, hopstep
        from datetime import time, tzinfo
        from typing import TypeVar

        class Zone(tzinfo):
            hours = 1

        class Leg:
            _due_, _done_ = [1], []

            def price(self):
                return {read}

        price = hopstep.remote(lambda leg: leg.price())
        # Pickling adds an attribute, and ours must be the last.
        hopstep.put(Leg())
        Leg.HELD = {held}
        before = [hopstep.get(price.remote(Leg())) for _ in range(3)]
        {change}
        assert hopstep.get(price.remote(Leg())) == Leg().price() not in before
    """
    run_script(write_script(script), cluster=shared_cluster)


SHARING = """
    import dataclasses, hopstep

    COUNT = 0

    def bump():
        global COUNT
        COUNT += 1

    def flat():
        return 1

    @dataclasses.dataclass
    class Fare:
        rule: object = flat

        def is_flat(self):
            return self.rule is flat

    class Reader:
        def read(self):
            return COUNT

    @hopstep.remote
    def check(fare, reader, refs, bump):
        bump()
        return fare.is_flat(), reader.read(), hopstep.get(refs)

    for _ in range(3):
        assert hopstep.get(check.remote(Fare(), Reader(), [hopstep.put(7)], bump)) == (True, 1, [7])
"""


def test_a_function_that_follows_a_class_shares_with_its_methods(shared_cluster, write_script):
    run_script(write_script(SHARING), cluster=shared_cluster)


def test_a_task_that_changes_a_class_does_not_change_the_next_tasks(make_cluster):
    class Tally:
        count = 0

    @hopstep.remote
    def bump(tally, marks):
        type(tally).count += 1
        if marks:
            type(tally).marked = True
        return tally.count

    @hopstep.remote
    def mark(tally):
        type(tally).marked = True
        return tally

    make_cluster(1, 1)
    assert [hopstep.get(bump.remote(Tally(), marks)) for marks in (False, False, True)] == [1, 1, 1]
    assert hopstep.get(mark.remote(Tally())).marked


def test_what_a_class_and_its_instance_both_hold_stays_one_object(cluster):
    class Slot:
        EMPTY = object()

        def __init__(self):
            self.load = self.EMPTY

    class Depot:
        stock = ([],)

        def __init__(self):
            (self.mine,) = self.stock

    check = hopstep.remote(lambda s, d: (s.load is s.EMPTY, d.mine is d.stock[0]))
    assert hopstep.get([check.remote(Slot(), Depot()) for _ in range(3)]) == [(True, True)] * 3
