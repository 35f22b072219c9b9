"""A task sees the state that its client's modules have, and so gives what the plain call gives."""

import json

import pytest
from state_scripts import SECRETS

from support import run_script

TASKS = """
import hopstep

def plain():
    return {reads}

@hopstep.remote
def task():
    return plain()

@hopstep.remote
def parent():
    return hopstep.get(task.options(node="n1").remote())
"""
CLIENT = """
import importlib, json, os, pathlib, sys, threading
sys.dont_write_bytecode = True
home = pathlib.Path(__file__).parent / "home"
sys.path.insert(0, str(home))
{before}
import app, hopstep

def compare():
    there = hopstep.get([app.task.remote(), app.parent.remote()])
    print(json.dumps([repr(value) for value in (app.plain(), *there)]))

{steps}
"""
LAZY_CONNECTION = """
import sqlite3
RATE, _db, _ready = 1, None, False
def db():
    global _db, _ready
    if not _ready:
        _db, _ready = sqlite3.connect(":memory:"), True
    return _db
"""
THREADS_CONNECTION = """
import sqlite3, threading
R = threading.local()
def db():
    if not hasattr(R, "db"):
        R.db = sqlite3.connect(":memory:")
    return R.db
"""
PEEK = """
import hopstep
hopstep.share("app.R")
def peek(queue):
    items = [queue.get_nowait() for _ in range(queue.qsize())]
    for item in items:
        queue.put_nowait(item)
    return len(items), items[:3]
"""
LOCKED = """
import threading
class Settings:
    def __init__(self):
        self.lock, self.rate = threading.Lock(), 1
settings = Settings()
"""


def case(name, module, reads, *steps, before="", **files):
    return pytest.param(module, reads, before, steps, files, id=name)


CASES = [
    case("global", "R = 1", "R", "", "app.R = 2", "app.R = 2.0", "app.R = 1"),
    case("new global", "", "globals().get('R')", "", "app.R = 2", "del app.R"),
    case("dict", "R = {'a': [1]}", "R", "app.R['a'].append(2)", "app.R['b'] = app.R.pop('a')"),
    case("order", "R = {'a': 1, 'b': 2}", "R", "", "app.R['a'] = app.R.pop('a')"),
    case("set", "R = {1}", "sorted(R)", "app.R.add(2)", "app.R.clear()"),
    case("deque", "import collections\nR = collections.deque([1], 2)", "R", "app.R.extend('ab')"),
    case("class", "class S:\n    r = 1", "S().r", "app.S.r = 2", "app.S.r = 3"),
    case("method", "class S:\n    def r(s): return 1", "S().r()", "app.S.r = lambda s: 2"),
    case("slots", "class S:\n    __slots__ = ['r']\ns = S()\ns.r = 1", "s.r", "app.s.r = 2"),
    case(
        "closure", "def m():\n    c = [1]\n    return lambda: c\nf = m()", "f()", "app.f()[0] = 2"
    ),
    case("default", "def f(x=1): return x", "f()", "", "app.f.__defaults__ = (2,)"),
    case("locked object", LOCKED, "settings.rate, settings.lock.locked()", "app.settings.rate = 2"),
    case(
        "lazy connection",
        LAZY_CONNECTION,
        "db().execute('select ?', [RATE]).fetchall()",
        "app.db(); app.RATE = 2",
    ),
    case(
        "array",
        "import numpy\nR = numpy.zeros(3)",
        "R.tolist()",
        "",
        "app.R[0] = 2",
        "app.R[0] = 0",
    ),
    case(
        "read-only view with gaps",
        "import numpy\nALL = numpy.zeros(6)\nR = ALL[::2]\nR.flags.writeable = False",
        "R.tolist()",
        "",
        "app.ALL[2] = 2",
    ),
    case(
        "data frame",
        "import pandas\nR = pandas.DataFrame({'a': [1]})",
        "R.to_dict()",
        "",
        "app.R.loc[0, 'a'] = 2",
        "app.R['b'] = 3",
    ),
    case(
        "ordered dict",
        "import collections\nR = collections.OrderedDict(a=1, b=2)",
        "R",
        "app.R.move_to_end('a')",
        "app.R['c'] = 3",
    ),
    case(
        "new locked object",
        LOCKED,
        "settings.rate",
        "s = app.settings = app.Settings(); s.rate = 2",
    ),
    case(
        "cleared cache",
        "import functools\nR = 1\nf = functools.cache(lambda: R)",
        "f()",
        "",
        "app.R = 2; app.f.cache_clear()",
    ),
    case(
        "environment",
        "import os",
        "os.getenv('TARIFF')",
        "os.environ['TARIFF'] = 'a'",
        "os.environ['TARIFF'] = 'b'",
        "del os.environ['TARIFF']",
    ),
    case("large dict", "R = dict.fromkeys(range(50_000), 1)", "R[7]", "", "app.R[7] = 2"),
    case(
        "large ordered dict",
        "import collections\nR = collections.OrderedDict.fromkeys(range(20_000))",
        "next(iter(R))",
        "",
        "app.R.move_to_end(0)",
    ),
    *(
        case(
            kind,
            f"import asyncio, queue\nR = {kind}()\nR.put_nowait(5)\n{PEEK}",
            "peek(R)",
            "",
            "app.R.put_nowait(7); app.R.put_nowait(6)",
            "app.R.get_nowait()",
            "app.R.get_nowait(); app.R.get_nowait()",
            "list(map(app.R.put_nowait, range(12_000)))",
        )
        for kind in ("queue.Queue", "queue.PriorityQueue", "queue.SimpleQueue", "asyncio.Queue")
    ),
    *(
        case(
            kind,
            f"import asyncio, threading\nR = {kind}()",
            "R.is_set()",
            "",
            "app.R.set()",
            "app.R.clear()",
        )
        for kind in ("threading.Event", "asyncio.Event")
    ),
    *(
        case(
            kind,
            f"import copy, random, numpy.random\nR = {kind}()",
            "copy.deepcopy(R).random()",
            "app.R.seed(1)",
            "app.R.seed(2)",
        )
        for kind in ("random.Random", "numpy.random.RandomState")
    ),
    case(
        "seeded generator",
        "import copy, numpy.random\nR = numpy.random.default_rng(4)",
        "copy.deepcopy(R).random()",
        "",
        "app.R.random()",
        "app.R.random()",
    ),
    case(
        "file in memory",
        "import io\nR = io.StringIO()",
        "R.getvalue()",
        "",
        "app.R.write('a')",
        "app.R.write('b')",
    ),
    case(
        "objects in an array",
        "import numpy\nR = numpy.array([{}, 'a'], dtype=object)",
        "R.tolist()",
        "",
        "app.R[0]['north'] = 1",
        "app.R[0]['north'] = 2",
    ),
    case(
        "new queue",
        f"import queue\nR = None\n{PEEK}",
        "peek(R)",
        "app.R = app.queue.Queue(); app.R.put(1)",
        "app.R.put(2)",
    ),
    case(
        "thread's values",
        "import threading\nR = threading.local()\nR.a = 1",
        "sorted(vars(R).items())",
        "",
        "app.R.b = [2]",
        "app.R.b.append(3); del app.R.a",
        "thread = threading.Thread(target=lambda: (setattr(app.R, 'c', 4), compare()))\n"
        "thread.start(); thread.join(); compare = lambda: None",
    ),
    case(
        "thread's connection",
        THREADS_CONNECTION,
        "db().execute('select ?', [R.rate]).fetchall()",
        "app.db(); app.R.rate = 2",
    ),
    case(
        "replaced code",
        "R = 3\ndef f(): return 1\ndef g(): return R\nfirst = f.__code__",
        "f()",
        "",
        "app.f.__code__ = (lambda: 2).__code__",
        "app.f.__code__ = app.g.__code__; app.R = 4",
        "app.f.__code__ = app.first",
    ),
    case("ref", "R = None", "hopstep.get(R)", "app.R = hopstep.put(1)", "app.R = hopstep.put(2)"),
    case("getattr", "import cfg", "getattr(cfg, 'r'.upper())", "app.cfg.R = 2", cfg="R = 1"),
    case("read at import", "import uuid\nR = uuid.uuid4()", "R", ""),
    case(
        "set before hopstep is imported",
        "import cfg\nR = cfg.R * 2",
        "R, cfg.R, [rule() for rule in cfg.RULES]",
        "",
        before="import cfg; cfg.R = 5; cfg.RULES.append(lambda: 6)",
        cfg="R = 1\nRULES = []",
    ),
    case(
        "registry",
        "import names, one\ndef late():\n    import two\n    return names.ALL",
        "late()",
        "import two",
        "app.names.ALL.append('script')",
        names="ALL = ['base']",
        one="import names\nnames.ALL.append('one')",
        two="import names\nnames.ALL.append('two')",
    ),
    case(
        "reload",
        "import rates\nfrom rates import R, rate",
        "rates.rate(), rates.R, rate(), R",
        "",
        "(home / 'rates.py').write_text('R = 22\\ndef rate(): return 33')",
        "importlib.reload(app.rates)",
        rates="R = 2\ndef rate(): return 3",
    ),
]


@pytest.fixture
def run(shared_cluster, write_script):
    return lambda source: run_script(write_script(source), cluster=shared_cluster)


@pytest.mark.parametrize(("module", "reads", "before", "steps", "files"), CASES)
def test_a_task_sees_its_clients_modules(run, write_script, module, reads, before, steps, files):
    for name, source in {"app": module + TASKS.format(reads=reads), **files}.items():
        write_script(source, f"home/{name}.py")
    script = CLIENT.format(before=before, steps="".join(f"{step}\ncompare()\n" for step in steps))
    answers = [json.loads(line) for line in run(script).stdout.splitlines()]
    assert len(answers) == len(steps)
    assert answers == [[here] * 3 for here, *_ in answers]


def test_each_launch_of_a_burst_has_the_state_of_its_own_time(run, write_script):
    write_script("RATE, TABLE = 0, list(range(5000))\ndef fee(): return RATE + TABLE[9]", "fees.py")
    out = run("""
        import hopstep, fees

        @hopstep.remote
        def fee():
            return fees.fee() + extra[0] + more

        extra, refs = [0], []
        for more in range(200):
            fees.RATE = fees.TABLE[9] = extra[0] = more
            refs.append(fee.remote())
        print(hopstep.get(refs) == [4 * step for step in range(200)])
        refs = [fee.remote() for _ in range(20_000)]
        fees.TABLE[9] = 0
        print(hopstep.get(fee.remote()), set(hopstep.get(refs)))
    """).stdout
    assert out == "True\n597 {796}\n"


@pytest.mark.parametrize(
    ("value", "place"),
    [
        ("dict.fromkeys(range(5000), 0)", "[9]"),
        ("dict.fromkeys(range(50_000), 0)", "[9]"),
        ("[0] * 50_000", "[9]"),
        ("[[0] for _ in range(3000)]", "[9][0]"),
        ("{key: [0] for key in range(11_000)}", "[9][0]"),
        ("numpy.zeros(500_000, int)", "[9]"),
    ],
)
@pytest.mark.parametrize("holder", ["fees.TABLE", "table"])
def test_rare_changes_to_a_large_value_are_never_late(run, write_script, value, place, holder):
    write_script(f"import numpy\nTABLE = {value}", "fees.py")
    out = run(f"""
        import hopstep, fees, numpy

        table = {value}
        read, other = hopstep.remote(lambda: int({holder}{place})), hopstep.remote(lambda: 0)
        refs = []
        for step in range(600):
            if step % 250 == 249:
                {holder}{place} += 1
                other.remote()
            refs.append(read.remote())
        print(hopstep.get(refs) == [(step + 1) // 250 for step in range(600)])
    """).stdout
    assert out == "True\n"


def test_a_change_that_is_too_large_to_send_is_refused(run, write_script):
    write_script("import numpy\nGRID = numpy.zeros(257 << 20, 'u1')", "grids.py")
    out = run("""
        import hopstep, grids
        read = hopstep.remote(lambda: int(grids.GRID[9]))
        print(hopstep.get(read.remote()))
        grids.GRID[9] = 1
        try:
            print(hopstep.get(read.remote()))
        except ValueError as error:
            print(error)
    """).stdout
    assert out.startswith("0\nthe module globals that tasks can read would take 257 MiB")


def test_code_that_comes_in_a_result_sees_a_large_values_change(run, write_script):
    write_script(
        "VAT = [1] * 20_000\nclass Order:\n    def total(self): return VAT[9]", "orders.py"
    )
    out = run("""
        import hopstep, orders
        order = hopstep.remote(lambda: orders.Order()).remote()
        total = hopstep.remote(lambda order: order.total())
        for orders.VAT[9] in range(3):
            print(hopstep.get(total.remote(order)))
        order = hopstep.get(order)
        for orders.VAT[9] in range(3, 6):
            print(hopstep.get(total.remote(order)))
    """).stdout
    assert out.split() == list("012345")


def test_a_scripts_function_with_replaced_code_is_sent_again(run):
    out = run("""
        import hopstep
        def rate(): return 1
        task = hopstep.remote(lambda: rate())
        first = task.remote()
        rate.__code__ = (lambda: 2).__code__
        print(hopstep.get([first, task.remote()]))
    """).stdout
    assert out == "[1, 2]\n"


def test_code_that_comes_as_an_argument_sees_the_state_too(run, write_script):
    write_script("VAT = 1\nclass Order:\n    def total(self): return VAT", "orders.py")
    out = run("""
        import hopstep, orders
        total = hopstep.remote(lambda order: order.total())
        orders.VAT = 2
        print(hopstep.get(total.remote(hopstep.put(orders.Order()))))
    """).stdout
    assert out == "2\n"


def test_a_change_that_cannot_travel_is_an_error_where_it_is_used(run, write_script):
    write_script("import sqlite3\nDB = sqlite3.connect(':memory:')", "store.py")
    out = run("""
        import sqlite3, hopstep, store
        store.DB = sqlite3.connect(":memory:")
        query = hopstep.remote(lambda uses: uses and store.DB.execute("select 1"))
        print(hopstep.get(query.remote(False)))
        try:
            hopstep.get(query.remote(True))
        except RuntimeError as error:
            print(error.cause)
    """).stdout
    assert out.startswith("False\nthe client has changed store.DB to something that cannot be sent")


def test_state_that_no_task_reads_stays_at_home(run, write_script):
    write_script("RATE, PASSWORD = 1, None\ndef fee(): return RATE", "fees.py")
    script = """
import hopstep, fees
fees.RATE, fees.PASSWORD = secret(), secret()
look = hopstep.remote(lambda name: (fees.fee(), fees.fee.__globals__[name], secrets()))
rate, _, found = hopstep.get(look.remote("__name__"))
print(rate == fees.RATE, fees.RATE in found, fees.PASSWORD in found)
"""
    assert run(SECRETS + script).stdout == "True True False\n"


def test_a_workers_own_cache_lasts_as_long_as_the_state(make_cluster, write_script):
    write_script(
        "RATE, CALLS = 0, []\ndef fee():\n    CALLS.append(RATE)\n    return CALLS", "fees.py"
    )
    script = write_script("""
        import hopstep, fees
        fee = hopstep.remote(lambda: fees.fee())
        for fees.RATE in (0, 0, 1, 1):
            print(hopstep.get(fee.remote()))
    """)
    out = run_script(script, cluster=make_cluster(1, 1, connect=False)).stdout
    assert out.splitlines() == ["[0]", "[0, 0]", "[1]", "[1, 1]"]


def test_tasks_log_at_the_clients_levels(run):
    done = run("""
        import logging, hopstep

        @hopstep.remote
        def chat(word, depth=1):
            logging.getLogger("app").info(word)
            logging.getLogger("app.db").debug(word)
            return depth and hopstep.get(chat.remote(f"{word} below", 0))

        hopstep.get(chat.remote("quiet"))
        logging.basicConfig(level=logging.INFO, format="%(levelname)s/%(message)s")
        hopstep.get(chat.remote("one"))
        logging.getLogger("app.db").setLevel(logging.DEBUG)
        hopstep.get(chat.remote("two", 0))
        logging.disable(logging.INFO)
        hopstep.get(chat.remote("quiet"))
    """)
    assert sorted(done.stderr.splitlines()) == [
        "DEBUG/two",
        "INFO/one",
        "INFO/one below",
        "INFO/two",
    ]


def test_a_scripts_cached_function_travels(run):
    out = run("""
        import functools, hopstep

        @functools.lru_cache(maxsize=99)
        def fib(n):
            return n if n < 2 else fib(n - 1) + fib(n - 2)

        print(hopstep.get(hopstep.remote(lambda: (fib(80), fib.cache_info().maxsize)).remote()))
    """).stdout
    assert out == "(23416728348467685, 99)\n"


@pytest.mark.parametrize("kind", ["random.Random", "numpy.random.default_rng"])
def test_a_clients_draws_do_not_give_workers_the_same_numbers(shared_cluster, write_script, kind):
    write_script(
        f"import random, numpy.random\nR = {kind}()\ndef draw(): return R.random()", "dice.py"
    )
    source = """
        import dice, hopstep
        dice.draw()
        draw = hopstep.remote(dice.draw)
        print(len(set(hopstep.get([draw.options(node=it).remote() for it in ("n0", "n1")]))))
    """
    assert run_script(write_script(source), cluster=shared_cluster).stdout == "2\n"


def test_a_scripts_generator_is_sent_again_once_it_is_seeded(shared_cluster, write_script):
    source = """
        import random, hopstep
        dice = random.Random()
        draw = hopstep.remote(lambda: dice.random())
        for seed in range(3):
            dice.seed(seed)
            print(hopstep.get(draw.remote()) == random.Random(seed).random())
    """
    assert run_script(write_script(source), cluster=shared_cluster).stdout == "True\n" * 3
