"""The script's classes, functions and globals are one in a task, whichever pickles bring them."""

import sys

import pytest

from support import run_script


@pytest.fixture
def run(make_cluster, write_script):
    """Runs a script whose tasks all go to one slot."""
    cluster = make_cluster(1, 1, connect=False)
    return lambda script: run_script(write_script(script), cluster=cluster)


def test_a_class_that_only_an_older_ref_holds_is_as_at_the_launch(run):
    run("""
        import hopstep

        RATE = 1

        class Order:
            toll = 0

            def price(self):
                return 10 * RATE + self.toll

        @hopstep.remote
        def price(order):
            return (hopstep.get(order[0]) if isinstance(order, list) else order).price()

        stored = hopstep.put(Order())
        captured = hopstep.remote(lambda: hopstep.get(stored).price())
        for RATE, Order.toll in (1, 0), (2, 0), (2, 5), (1, 0):
            refs = [price.remote(it) for it in (stored, [stored], hopstep.put([stored]))]
            assert hopstep.get([*refs, captured.remote()]) == [Order().price()] * 4
    """)


def test_a_class_that_has_travelled_keeps_no_file_of_the_script_open(run, tmp_path):
    run(f"""
        import hopstep

        OUT, RATE = open({str(tmp_path / "out")!r}, "w"), 1

        class Order:
            def price(self):
                return RATE

        ref = hopstep.put(Order())
        OUT.write("paid")
    """)
    assert (tmp_path / "out").read_text() == "paid"


def test_a_task_and_its_arguments_share_the_scripts_globals(run):
    run("""
        import hopstep

        BOOKED, MODE, RATE = [], None, 1

        class Order:
            def book(self):
                BOOKED.append((MODE, RATE))

        @hopstep.remote
        def book(order, look):
            global MODE
            MODE = "dry"
            order.book()
            return BOOKED.pop(), look()

        for RATE in 1, 2, 1:
            assert hopstep.get(book.remote(Order(), lambda: MODE)) == (("dry", RATE), "dry")
    """)


def test_a_ref_that_a_task_passes_on_has_the_class_of_the_launch(run):
    run("""
        import hopstep

        class Order:
            rate = 1

        rate = hopstep.remote(lambda order: order.rate)
        relay = hopstep.remote(lambda refs: hopstep.get(rate.remote(refs[0])))
        ref = hopstep.put(Order())
        for Order.rate in 1, 2, 1:
            assert hopstep.get(relay.remote([ref])) == Order.rate
    """)


@pytest.mark.parametrize("shares", [False, True])
def test_a_stored_function_has_the_globals_of_the_launch(run, shares):
    run(f"""
        import hopstep

        RATE = 1

        def rate():
            return RATE

        class Rates:
            @staticmethod
            def tenfold():
                return 10 * RATE

        old, RATE = hopstep.put(Rates.tenfold), 3
        assert hopstep.get(hopstep.remote(lambda it: it()).remote(old)) == 30

        def make(base):
            class Order:
                def price(self):
                    return base * rate()
            return Order().price, lambda: base * RATE

        call = hopstep.remote(shares_process={shares})(lambda *all: [f() for it in all for f in it])
        refs = []
        for RATE in 1, 2, 1:
            refs.append(hopstep.put(make(10)))
            assert hopstep.get(call.remote(*refs)) == [10 * RATE] * 2 * len(refs)
    """)


def test_a_change_that_cannot_travel_fails_only_the_tasks_that_would_miss_it(run):
    run("""
        import threading, hopstep, pytest

        LOCK = None

        class Order:
            lock = None

        same = hopstep.remote(lambda it: it)
        order, reader = hopstep.put(Order()), hopstep.put(lambda: LOCK)
        count = hopstep.remote(lambda: len([Order(), LOCK])).remote()
        LOCK = Order.lock = threading.Lock()
        assert hopstep.get(same.remote(count)) == 2
        for ref, name in (order, "the class Order"), (reader, "the global LOCK"):
            with pytest.raises(RuntimeError, match=f"{name} has changed.*cannot pickle"):
                hopstep.get(same.remote(ref))
    """)


def test_a_task_and_a_stored_objects_method_share_the_scripts_globals(run):
    run("""
        import hopstep

        BOOKED = []

        class Order:
            def book(self):
                BOOKED.append(1)

        @hopstep.remote
        def book(order):
            order.book()
            return len(BOOKED)

        assert hopstep.get(book.remote(hopstep.put(Order()))) == 1
    """)


def test_a_callback_that_a_task_keeps_still_has_its_globals(run):
    run("""
        import hopstep

        KEPT, A, B = [], 1, 2

        @hopstep.remote
        def keep(callback):
            KEPT.append(callback)
            return [it() for it in KEPT]

        assert hopstep.get(keep.remote(lambda: A)) == [1]
        assert hopstep.get(keep.remote(lambda: B)) == [1, 2]
    """)


def test_a_function_that_a_task_returns_keeps_the_globals_that_the_task_set(run):
    run("""
        import hopstep

        MODEL = None

        @hopstep.remote
        def fit():
            global MODEL
            MODEL = 3
            return lambda: MODEL

        use, ref = hopstep.remote(lambda predict: MODEL or predict()), fit.remote()
        assert hopstep.get([use.remote(ref), use.remote(hopstep.get(ref))]) == [3, 3]
    """)


def test_a_bare_object_is_one_in_arguments_globals_and_results(run, write_script):
    write_script("UNSET = object()", "marks.py")
    run("""
        import hopstep
        from marks import UNSET

        MISSING = object()

        class Order:
            def __init__(self):
                self.price, self.lane = MISSING, UNSET

            def is_blank(self):
                return self.price is MISSING and self.lane is UNSET

        @hopstep.remote
        def check(order, default=MISSING):
            return order.is_blank() and order.price is default and order.lane is UNSET, MISSING

        for order in Order(), hopstep.put(Order()):
            assert hopstep.get(check.remote(order)) == (True, MISSING)
    """)


def test_a_function_that_pickles_as_an_earlier_one_did_has_none_of_its_tasks_changes(run):
    run("""
        import hopstep

        def collector():
            seen = []
            return lambda: seen.append(1) or len(seen)

        def counter():
            count = 0
            def step():
                nonlocal count
                count += 1
                return count
            return step

        for make in collector, counter:
            assert [hopstep.get(hopstep.remote(make()).remote()) for _ in range(2)] == [1, 1]

        @hopstep.remote
        def see():
            SEEN.append(1)
            return len(SEEN)

        for SEEN in [], []:
            assert [hopstep.get(see.remote()) for _ in range(2)] == [1, 2]
    """)


def test_a_derived_typed_dict_travels(run):
    run("""
        import typing, hopstep

        class Order(typing.TypedDict):
            km: int

        class Rush(Order, total=False):
            fee: int

        look = lambda: (Rush.__annotations__, Rush.__required_keys__, Rush.__optional_keys__)
        assert hopstep.get(hopstep.remote(look).remote()) == look()
    """)


def test_a_scripts_single_dispatch_travels_with_what_is_registered(run):
    run("""
        import functools, hopstep

        @functools.singledispatch
        def show(it):
            return "any"

        @show.register
        def _(it: list):
            return [show(each) for each in it]

        class Form:
            @functools.singledispatchmethod
            def field(self, it):
                return "text"

            @field.register
            def _(self, it: int):
                return "number"

        def look():
            return show([1, Form()]), show.__name__, Form().field(1), Form().field("")

        task = hopstep.remote(look)
        assert hopstep.get(task.remote()) == look()
        show.register(Form, lambda it: "form")
        assert hopstep.get(task.remote()) == look()
    """)


def test_a_result_has_the_class_as_its_task_has_fitted_it(run):
    run("""
        import hopstep

        class Model:
            is_loud, weight = True, None

        @hopstep.remote
        def fit():
            Model.weight = 8
            return Model()

        fitted = fit.remote()
        Model.is_loud = False
        hopstep.put(Model())
        assert hopstep.get(hopstep.remote(lambda it: it.weight).remote(fitted)) == 8
    """)


def test_a_global_is_freed_once_no_stored_value_reads_it(run):
    run("""
        import gc, weakref, hopstep

        class Order:
            def table(self):
                return TABLE

        TABLE = set()
        alive = weakref.ref(TABLE)
        hopstep.get(hopstep.remote(lambda *_: None).remote(Order(), hopstep.put(Order())))
        TABLE = None
        gc.collect()
        assert not alive()
    """)


def test_bare_objects_that_one_name_has_held_stay_apart(run):
    run("""
        import hopstep

        refs = [hopstep.put(token := object()), hopstep.put(token := object())]
        look = hopstep.remote(lambda *all: [it is token for it in all])
        assert hopstep.get(look.remote(*refs)) == [False, True]
    """)


def test_a_result_leaves_out_the_connection_that_its_task_has_opened(run):
    run("""
        import sqlite3, hopstep, pytest

        ONE, POOL = None, []

        class Order:
            def save(self):
                return ONE, POOL

        @hopstep.remote
        def price(order, child, fails=False):
            global ONE
            POOL.append(ONE := sqlite3.connect(":memory:"))
            if fails:
                raise KeyError(order)
            return hopstep.get(child.remote(order))

        child = hopstep.remote(lambda order: ONE or order)
        assert type(hopstep.get(price.remote(Order(), child))) is Order
        with pytest.raises(KeyError) as raised:
            hopstep.get(price.remote(Order(), child, fails=True))
        assert type(raised.value.args[0]) is Order
    """)


def test_a_hook_that_can_run_again_does(run, write_script):
    hooks = """
        import collections.abc

        class Sealable(type):
            def __init__(cls, *args):
                type.__setattr__(cls, "is_sealed", False)

            def __setattr__(cls, name, value):
                assert not cls.is_sealed
                super().__setattr__(name, value)

        class Money:
            def __init_subclass__(cls):
                if cls.has_keys:
                    collections.abc.Mapping.register(cls)
    """
    write_script(hooks, "hooks.py")
    run("""
        import collections.abc, hopstep, hooks

        class Euro(hooks.Money):
            has_keys = True

        class Rates(metaclass=hooks.Sealable):
            north = 3

        look = hopstep.remote(lambda it: (isinstance(it, collections.abc.Mapping), Rates.north))
        assert hopstep.get(look.remote(Euro())) == (True, 3)
    """)


EXPORT = """
    import pathlib

    class Export:
        def __init__(self, path):
            self.path, self.rows = pathlib.Path(path), []

        def __del__(self):
            with self.path.open("a") as file:
                print(self.rows, file=file)
"""


@pytest.mark.parametrize("head", [EXPORT, "    from exports import *"], ids=["script", "module"])
def test_no_unchanged_copy_is_finalised_and_a_tasks_row_is_written_once(
    run, write_script, tmp_path, head
):
    write_script(EXPORT, "exports.py")
    script = """
    import gc, os, time, psutil, hopstep

    LOG = pathlib.Path(__file__).with_name("log")
    EXPORTS = [Export(LOG)]
    Export.first = lambda self: EXPORTS[0]
    stored, child = hopstep.put(Export(LOG)), hopstep.remote(max_calls=1)(lambda it: os.getpid())

    @hopstep.remote(max_calls=2)
    def use(given, stored, row):
        given.rows += row
        gc.collect()
        return os.getpid(), hopstep.get(child.remote(EXPORTS[0]))

    LOG.write_text("")
    given = Export(LOG)
    pids = [it for row in ([], ["row"]) for it in hopstep.get(use.remote(given, stored, row))]
    hopstep.shutdown()
    while any(map(psutil.pid_exists, pids)):
        time.sleep(0.01)
    assert "[]" not in LOG.read_text(), LOG.read_text()
    """
    run(head + script)
    assert [it for it in (tmp_path / "log").read_text().splitlines() if it != "[]"] == ["['row']"]


HOOKS = """
    import abc

    RULES, MADE = {"plain": None}, []

    class Kind(abc.ABCMeta):
        def __new__(meta, name, bases, body, /, **keywords):
            MADE.append(body["__doc__"])
            return super().__new__(meta, name, bases, body, **keywords)

    class Rule(metaclass=Kind):
        "rule"
        def __init_subclass__(cls, name="plain"):
            RULES[name], cls.label = cls, cls.describe(name)
"""


@pytest.mark.parametrize("head", [HOOKS, "    from rules import *"], ids=["script", "module"])
def test_a_hook_that_needs_the_whole_class_is_left_out(run, write_script, head):
    write_script(HOOKS, "rules.py")
    script = """
    import hopstep

    class Fuel(Rule, name="fuel"):
        "fuel"
        describe = staticmethod(str.upper)

    def look(rule):
        class Toll(Fuel, name="toll"):
            "toll"
        return rule.label, {name: it and it.label for name, it in RULES.items()}, MADE

    assert hopstep.get(hopstep.remote(look).remote(Fuel())) == look(Fuel())
    """
    run(head + script)


SCRATCH = """
    import os, pathlib, shutil, tempfile
    from os import remove

    HERE = pathlib.Path(__file__).parent

    class Scratch:
        lock = HERE / "lock"

        def __init__(self):
            self.folder, self.rows, self.own = str(HERE / "scratch"), [], None

        def __del__(self):
            self.lock.unlink(missing_ok=True)
            remove(f"{self.folder}.pid")
            shutil.rmtree(self.folder)
            if self.own:
                os.remove(self.own)
            (HERE / "rows").write_text(str(self.rows))

    def use(scratch):
        scratch.rows.append(1)
        scratch.own = tempfile.mkstemp(".own", dir=HERE)[1]
        scratch.lock.write_text("written to")
        pathlib.Path(scratch.folder, "new").touch()
        return os.getpid()
"""


SETS_STATE = "    Scratch.__setstate__ = lambda self, state: vars(self).update(state)\n"
IMPORTED = "    from scratch import *\n"
AS_ARGUMENT = "remote(use).remote(scratch.KEPT)"


@pytest.mark.parametrize(
    ("head", "launch"),
    [
        (SCRATCH, AS_ARGUMENT),
        (SCRATCH + SETS_STATE, AS_ARGUMENT),
        (IMPORTED, "remote(lambda it: use(hopstep.get(*it))).remote([hopstep.put(scratch.KEPT)])"),
        (IMPORTED, "remote(lambda it=scratch.KEPT: use(it)).remote()"),
        (IMPORTED, "remote(lambda: use(scratch.KEPT)).remote()"),
    ],
    ids=["argument", "setstate", "put", "default", "module's"],
)
def test_a_copy_that_a_task_has_changed_leaves_the_clients_files(run, write_script, head, launch):
    write_script(SCRATCH, "scratch.py")
    script = f"""
    import time, psutil, hopstep, scratch

    FILES = [HERE / it for it in ("lock", "scratch/old", "scratch.pid")]
    (HERE / "scratch").mkdir()
    for file in FILES:
        file.touch()
    # A file that the copy does not name is known by its date, which moves in ticks.
    time.sleep(0.05)
    scratch.KEPT, remote = Scratch(), hopstep.remote(max_calls=1)
    pid = hopstep.get({launch})
    while psutil.pid_exists(pid):
        time.sleep(0.01)
    assert [it.exists() for it in FILES] == [True] * 3
    assert (HERE / "rows").read_text() == "[1]" and not list(HERE.glob("*.own"))
    """
    run(head + script)


@pytest.mark.parametrize("size", [1, 2 << 20], ids=["small", "large"])
def test_equal_closures_share_nothing_wherever_they_are_made(run, size):
    run(f"""
        import hopstep

        def make():
            seen, table = [], bytes({size})
            return lambda: seen.append(table[0]) or len(seen)

        def count():
            return [hopstep.get(hopstep.remote(make()).remote()) for _ in range(3)]

        parent = hopstep.remote(count)
        assert count() == hopstep.get(parent.remote()) == hopstep.get(parent.remote()) == [1] * 3
    """)


REGISTRIES = """
    import collections, types

    STATS = types.SimpleNamespace(rules=0, names=[])
    NAMES, CLASSES, LABELS, BY_KIND = [], [], {}, collections.defaultdict(list)
    MADE = 0

    def enter(cls, kind):
        BY_KIND[kind].append(cls.__name__)

    class Kind(type):
        def __init__(cls, *args, **keywords):
            global MADE
            MADE += 1

    class Rule(metaclass=Kind):
        count, seen = 0, set()

        def __init_subclass__(cls, kind="plain"):
            NAMES.append(cls.__name__), CLASSES.append(cls), cls.seen.add(kind), enter(cls, kind)
            LABELS[kind] = cls.__name__
            Rule.count += 1
            STATS.rules += 1
            STATS.names.append(kind)

    def names(*_):
        return NAMES, MADE, Rule.count, Rule.seen, LABELS, BY_KIND, STATS

    def classes(*_):
        return [it.__name__ for it in CLASSES]
"""


@pytest.mark.parametrize("head", [REGISTRIES, "    from rules import *"], ids=["script", "module"])
@pytest.mark.parametrize("look", ["names", "classes"])
def test_a_hook_acts_once_for_a_scripts_class(run, write_script, head, look):
    write_script(REGISTRIES, "rules.py")
    script = f"""
    import hopstep

    class Fuel(Rule, kind="cost"):
        pass

    for _ in range(2):
        class Toll(Rule, kind="fee"):
            pass

        got = hopstep.get(hopstep.remote({look}).remote(Fuel(), Toll()))
        assert got == {look}(), got

    @hopstep.remote
    def define():
        class Rush(Rule):
            pass
        return Rush()

    hopstep.get(define.remote())
    assert NAMES == ["Fuel", "Toll", "Toll", "Rush"]
    """
    run(head + script)


PAGES = """
    import pydantic, typing

    T = typing.TypeVar("T")

    class Page(pydantic.BaseModel, typing.Generic[T]):
        item: T

    def is_page_of(kind, page):
        return isinstance(page, Page[kind]) and page == Page[kind](item=page.item)
"""


@pytest.mark.parametrize("head", [PAGES, "    from pages import *"], ids=["script", "module"])
def test_a_generic_model_is_one_class_for_its_parameters(run, write_script, head):
    write_script(PAGES, "pages.py")
    script = """
    import hopstep, pydantic

    def call(function, *args):
        return hopstep.get(hopstep.remote(function).remote(*args))

    class Leg(pydantic.BaseModel):
        km: int

    class Route(pydantic.BaseModel):
        legs: Page[list[Leg]]

    class Stop(pydantic.BaseModel):
        def page(self):
            return STOPS(item=self)

    def main():
        global STOPS
        STOPS = Page[Stop]
        assert call(is_page_of, int, Page[int](item=1))
        assert not call(is_page_of, str, Page[int](item=1))
        assert call(is_page_of, Leg, Page[Leg](item={"km": 1}))
        route = Route(legs={"item": [{"km": 1}]})
        assert call(lambda it: is_page_of(list[Leg], it.legs), route)
        assert is_page_of(float, call(lambda: Page[float](item=1)))
        assert call(lambda it: it.page(), Stop()) == Stop().page()
        assert call(lambda it: it.item.page() == it, Stop().page())

    main()
    assert call(is_page_of, bytes, Page[bytes](item=b""))
    """
    run(head + script)


@pytest.mark.parametrize("scope", ["global Order", "pass"], ids=["top-level", "local"])
def test_an_older_result_has_the_constants_that_the_client_has_assigned_since(run, scope):
    run(f"""
        import hopstep

        RATE, BIAS = 1, 0

        def main():
            global RATE
            {scope}

            class Order:
                toll, weight = 1, None

                def price(self):
                    return RATE, BIAS, self.toll, self.weight

            @hopstep.remote
            def fit():
                global BIAS
                BIAS, Order.weight = 7, 3
                return Order()

            price = hopstep.remote(lambda order: order.price())
            same = hopstep.remote(lambda order: order)
            relay = hopstep.remote(lambda refs: hopstep.get(price.remote(*refs)))
            fitted, stored = fit.remote(), hopstep.put(Order())
            results = [fitted, same.remote(fitted)]
            for RATE, Order.toll in (1, 1), (2, 1), (2, 5), (1, 1):
                results.append(same.remote(results[-1]))
                for ref in results:
                    got = hopstep.get([price.remote(ref), relay.remote([ref])])
                    assert got == [(RATE, 7, Order.toll, 3)] * 2, got
                assert hopstep.get(price.remote(stored)) == (RATE, 0, Order.toll, None)

        main()
    """)


def test_a_scripts_new_types_and_type_variables_travel(run):
    run("""
        import functools, sys, typing, hopstep

        OrderId, P = typing.NewType("OrderId", int), typing.ParamSpec("P")
        Ts, T = typing.TypeVarTuple("Ts"), typing.TypeVar("T", int, str)

        def call(function, *args):
            return hopstep.get(hopstep.remote(function).remote(*args))

        def timed(function: typing.Callable[P, T], *_: *Ts):
            def wrapper(*args: P.args, **kwargs: P.kwargs):
                return function(*args, **kwargs)
            return wrapper

        @timed
        def price(order: OrderId, kind):
            return OrderId(order * 2), kind is OrderId, OrderId, P, Ts, T.__constraints__

        assert call(price, 21, OrderId) == (42, True, OrderId, P, Ts, (int, str))
        assert call(lambda: (timed(abs)(-1), repr(OrderId))) == (1, "__main__.OrderId")
        if sys.version_info >= (3, 12):
            exec("def same[**Q, R: int](f: typing.Callable[Q, R], *a: Q.args) -> R: return f(*a)")
            assert call(lambda: same(abs, -1)) == 1
        if sys.version_info >= (3, 13):
            U = typing.TypeVar("U", default=int)
            assert call(lambda: U.__default__) is int
    """)


def test_a_modules_marker_keeps_its_identity_on_the_way_back(run, write_script):
    write_script(
        """
        import hopstep

        NOT_FOUND = object()

        @hopstep.remote
        def find():
            return NOT_FOUND, object()

        @hopstep.remote
        def ask():
            return hopstep.get(find.remote())[0] is NOT_FOUND
        """,
        "lookup.py",
    )
    run("""
        import hopstep, lookup

        marker, other = hopstep.get(lookup.find.remote())
        assert marker is lookup.NOT_FOUND and type(other) is object and other is not marker
        assert hopstep.get(lookup.ask.remote())
    """)


def test_a_task_can_pickle_the_scripts_objects_itself(run):
    run("""
        import dataclasses, enum, pickle, hopstep

        def call(function, *args):
            return hopstep.get(hopstep.remote(function).remote(*args))

        def double(km):
            return 2 * km

        for rate in 1, 2:
            @dataclasses.dataclass
            class Model:
                class Mode(enum.Enum):
                    FAST = 1

                rate: int = rate
                mode: Mode = Mode.FAST

            assert pickle.loads(call(lambda: pickle.dumps([Model(), double]))) == [Model(), double]
            assert pickle.loads(call(pickle.dumps, Model(5))) == Model(5)
            assert call(lambda it: pickle.loads(it) == Model(7), pickle.dumps(Model(7)))
    """)


def test_a_scripts_shared_settings_are_the_clients_and_its_connections_the_workers(run):
    run("""
        import functools, logging, os, sqlite3, types, hopstep, pydantic

        class Settings(pydantic.BaseModel):
            dry_run: bool = False
            key: pydantic.SecretStr = pydantic.SecretStr("key")

        @functools.cache
        def settings():
            return Settings()

        @functools.lru_cache(maxsize=1)
        def store():
            return types.SimpleNamespace(pid=os.getpid(), db=sqlite3.connect(":memory:"))

        @functools.cache
        def log():
            return types.SimpleNamespace(pid=os.getpid(), logger=logging.getLogger("job"))

        @hopstep.remote
        def look():
            assert store().pid == log().pid == os.getpid()
            return settings().dry_run, settings().key.get_secret_value()

        store(), log(), hopstep.share("__main__.settings")
        assert hopstep.get(look.remote()) == (False, "key")
        for settings().dry_run in True, False, True:
            assert hopstep.get(look.remote()) == (settings().dry_run, "key")
        settings.cache_clear()
        assert hopstep.get(look.remote()) == (False, "key")
    """)


def test_a_task_and_the_method_of_anothers_result_fill_one_container(run):
    run("""
        import hopstep

        BOOKED, FITTED, PENDING = [], {}, ["old"]

        class Order:
            def book(self):
                BOOKED.append(1)
                return FITTED, PENDING

        @hopstep.remote
        def fit():
            FITTED["rate"] = 2
            PENDING.clear()
            return Order()

        @hopstep.remote
        def book(order):
            FITTED, PENDING
            return order.book(), len(BOOKED)

        same = hopstep.remote(lambda order: order)
        assert hopstep.get(book.remote(same.remote(fit.remote()))) == (({"rate": 2}, []), 1)
    """)


def test_a_scripts_cached_getter_still_sets_a_library_up(run):
    run("""
        import functools, mimetypes, hopstep

        @functools.cache
        def settings():
            mimetypes.add_type("text/x-rate", ".rate")
            return {"name": "old"}

        @hopstep.remote
        def look(is_cleared):
            if is_cleared:
                settings.cache_clear()
            return settings()["name"], mimetypes.guess_type("a.rate")[0]

        settings()
        assert hopstep.get(look.remote(False)) == ("old", "text/x-rate")
        settings()["name"] = "new"
        try:
            raise SystemExit(hopstep.get(look.remote(False)))
        except hopstep.exceptions.StateError:
            hopstep.per_worker("__main__.settings")
        assert hopstep.get(look.remote(True)) == ("old", "text/x-rate")
    """)


def test_an_attribute_that_is_set_on_a_generic_model_travels(run):
    script = """
    import hopstep

    Page.LIMIT, Page[int].LIMIT = 1, 4
    assert hopstep.get(hopstep.remote(lambda it: it.LIMIT).remote(Page[int](item=1))) == 4
    """
    run(PAGES + script)


@pytest.mark.skipif(sys.version_info < (3, 12), reason="the syntax is new in 3.12")
@pytest.mark.parametrize("bound", ["Tree", "Tree[T]", "Tree | None"])
def test_a_scripts_class_can_bound_its_own_parameter(run, bound):
    run(f"""
        import hopstep

        class Tree[T: {bound}]:
            def is_bounded(self):
                (T,) = Tree.__type_params__
                return T.__bound__ == {bound}

        look = hopstep.remote(lambda: (Tree().is_bounded(), Tree()))
        is_bounded, tree = hopstep.get(look.remote())
        assert is_bounded and type(tree) is Tree and tree.is_bounded()
    """)
