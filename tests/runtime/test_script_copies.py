"""Where a task has a copy of a script's value, and so differs from the plain call as in Ray."""

import pytest

from known_issues.open_bugs import expect, known
from support import run_script

HEAD = """
import hopstep

def call(function, *args):
    return hopstep.get(hopstep.remote(function).remote(*args))

def made(function):
    hopstep.wait([ref := hopstep.remote(lambda: function()).remote()])
    return ref
"""
# Each has what plain calls print, and what tasks do.
COPIES = {
    "older result": (
        "class Order: rates = [1]\nref = made(Order)\nOrder.rates[0] = 2\n"
        "print(call(lambda order: order.rates, ref))",
        "[2]",
        "[1]",
    ),
    "older put of a function's class": (
        "def make():\n    class Order: rates = [1]\n    return Order()\n"
        "ref = hopstep.put(order := make())\norder.rates[0] = 2\n"
        "print(call(lambda order: order.rates, ref))",
        "[2]",
        "[1]",
    ),
    "globals of another task's result": (
        "BOOKED = 0\nclass Order:\n    def book(self):\n        global BOOKED\n"
        "        BOOKED += 1\nprint(call(lambda order: order.book() or BOOKED, made(Order)))",
        "1",
        "0",
    ),
    "global that the result's task has loaded": (
        "MODEL = None\nclass Order:\n    def price(self): return MODEL\n"
        "def load():\n    global MODEL\n    MODEL = [7]\n    return Order()\n"
        "print(call(lambda order: order.price(), made(load)), MODEL)",
        "[7] [7]",
        "[7] None",
    ),
    "hash of a string": (
        "print(call(lambda: hash('north')) == hash('north'))",
        "True",
        "False",
    ),
    "seeded or stored generator": (
        "import random\nfor rng in random.Random(1), hopstep.put(random.Random()):\n"
        "    print(len({call(lambda it: it.random(), rng) for _ in range(2)}))",
        "2\n2",
        "1\n1",
    ),
    "finaliser of a changed copy": (
        "import gc, os\nclass Lease:\n    def __del__(self): os.environ['LEASE'] = 'free'\n"
        "def use(refs):\n    hopstep.get(refs[0]).rows = 1\n    gc.collect()\n"
        "    return os.environ.pop('LEASE', 'held')\n"
        "print(call(use, [hopstep.put(lease := Lease())]))\ndel lease",
        "held",
        "free",
    ),
}


@pytest.fixture
def run(shared_cluster, write_script):
    def run(script, cluster=shared_cluster):
        env = {"PYTHONHASHSEED": "random"}
        done = run_script(write_script(HEAD + script), cluster=cluster, env=env)
        return (done.stdout + done.stderr).strip()

    return run


@known("a task has a copy, as in Ray")
@pytest.mark.parametrize("name", COPIES)
def test_a_copy_gives_the_plain_calls_answer(run, name):
    script, answer, as_in_ray = COPIES[name]
    printed = run(script)
    assert printed in (answer, as_in_ray)
    expect(printed, answer)


OLDER = """
LANE, TABLE, COUNT = 0, [1, 2], 0
class Order:
    tolls = {"north": 0}
    def __init__(self):
        global COUNT
        COUNT += 1
    def lane(self): return LANE
    def price(self): return TABLE[self.lane()] + self.tolls["north"]
ref = made(Order)
%s
try: print(call(lambda order: order.price(), ref))
except hopstep.exceptions.StateError as error: print(error.cause)
"""
MIXED = "the client has changed LANE since a ref's value was made, and may have changed "


@pytest.mark.parametrize(
    ("change", "answer"),
    [
        ("LANE = 1", "2"),
        ("LANE, TABLE = 1, [1, 3]", MIXED + "TABLE"),
        ("LANE, TABLE[1] = 1, 3", MIXED + "TABLE"),
        ("LANE, Order.tolls['north'] = 1, 3", MIXED + "tolls"),
        ("COUNT += 2", "both the client and the task that made a ref's value have changed COUNT"),
    ],
)
def test_an_older_result_never_mixes_two_moments(run, change, answer):
    assert run(OLDER % change).startswith(answer)


CLOSURES = """
def stores():
    table = [0.0] * SIZE
    def add():
        table[0] += 1
        return table[0]
    return add

def appends():
    table = {"rows": [0.0] * SIZE}
    return lambda: table["rows"].append(1) or len(table["rows"]) - SIZE

def has_a_default():
    return lambda rows=[0.0] * SIZE: rows.append(1) or len(rows) - SIZE

def count():
    return {int(call(make())) for make in (stores, appends, has_a_default) for _ in range(4)}

SIZE = 200_000
print(count())
SIZE = 1
print(call(count))
"""


def test_closures_that_are_large_or_a_tasks_share_nothing_that_they_write(run, make_cluster):
    assert run(CLOSURES, make_cluster(1, 1, connect=False)) == "{1}\n{1}"


FINALISER = """
import gc
release = hopstep.remote(lambda name: name)
released = []
class Lease:
    def __init__(self): self.me = self
    def __del__(self): released.append(release.remote("a"))
gc.collect()
Lease()
gc.set_threshold(%d)
ref = release.remote("b")
gc.collect()
print(*hopstep.get([ref, *released]))
"""


@pytest.mark.parametrize("allocations", [10, 100, 700, 5000])
def test_a_finaliser_can_launch_inside_the_first_launch(run, allocations):
    assert run(FINALISER % allocations) == "b a"


def test_a_change_to_an_entry_of_a_scripts_cache_raises(run):
    script = "import functools\n@functools.cache\ndef rates(city): return {'km': 1}\n"
    script += "rates('oslo')['km'] = 2\ntry: call(lambda: rates('oslo'))\n"
    assert "__main__.rates" in run(script + "except hopstep.exceptions.StateError as it: print(it)")


OF_LIBRARIES = {
    "mpmath": "from mpmath import mp\ndef two(): return int(mp.sqrt(4))",
    "marshmallow": "import marshmallow as m\nclass S(m.Schema):\n    a = m.fields.Int()\n"
    "ONE = S()\ndef two(): return len(ONE.dump({})) + 2",
    "cachetools": "import cachetools\n@cachetools.cached(cachetools.TTLCache(9, 600))\n"
    "def two(): return 2",
}


@pytest.mark.parametrize("library", OF_LIBRARIES)
def test_a_librarys_object_whose_pickle_does_not_work_fails_its_task(run, library):
    pytest.importorskip(library)
    script = "\ntry: call(lambda: two())\nexcept hopstep.exceptions.TaskError: print(two())"
    assert run(OF_LIBRARIES[library] + script) == "2"


@pytest.mark.parametrize("write", ["bump(table)", "Helper.bump(table)"])
@pytest.mark.parametrize(
    ("size", "call"), [(200_000, "count()"), (1, "hopstep.get(hopstep.remote(count).remote())")]
)
def test_equal_closures_share_nothing_that_a_helper_writes(
    make_cluster, write_script, size, call, write
):
    script = write_script(f"""
        import hopstep

        def bump(rows):
            rows[0] += 1

        class Helper:
            @staticmethod
            def bump(rows):
                bump(rows)

        def make():
            table = [0.0] * {size}

            def add():
                {write}
                return table[0]
            return add

        def count():
            return [hopstep.get(hopstep.remote(make()).remote()) for _ in range(4)]

        assert {call} == [1] * 4
    """)
    run_script(script, cluster=make_cluster(1, 1, connect=False))
