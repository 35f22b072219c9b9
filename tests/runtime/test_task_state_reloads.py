"""Once the client has dropped or loaded again what a set-up keeps, no task has the old value."""

import sys

import pytest
from state_scripts import runner

from known_issues.open_bugs import expect, known
from support import run_script

run = pytest.fixture(runner)

HEAD = """
import cachetools.func, collections, functools, os, pathlib
FILE = pathlib.Path({path!r})
def read(): return int(FILE.read_text())
"""
LAZY = """
_table = None
def table(refresh=False):
    global _table
    if _table is None or refresh:
        _table = {"north": read()}
    return _table
def rate(zone): return table()[zone]
"""
FLAGGED = """
RATES, _is_loaded = {}, False
def load(force=False):
    global _is_loaded
    if _is_loaded and not force:
        return
    RATES.update(north=read())
    _is_loaded = True
def rate(zone): return load() or RATES[zone]
"""
ROWS = """
ROWS = []
def rate(zone, refresh=False):
    if refresh or not ROWS:
        del ROWS[:]
        ROWS.append(read())
    return ROWS[0]
"""
MEMO = """
RATES = %s
def rate(zone, refresh=False):
    if refresh or zone not in RATES:
        RATES[zone] = read()
    return RATES[zone]
def forget(zone):
    if zone in RATES:
        del RATES[zone]
"""
PROPERTY = """
class Rates:
    @functools.cached_property
    def table(self): return {"north": read()}
RATES = Rates()
def rate(zone): return RATES.table[zone]
"""
SERVICE = """
class Rates:
    __slots__ = ["price"]
    def __init__(self): self.price = None
    def get(self, refresh=False):
        if refresh or self.price is None:
            self.price = read()
        return self.price
@functools.cache
def service(): return Rates()
def rate(zone): return service().get()
"""
CACHED = """
CACHE = %s
@%s
def _rate(zone): return read()
def rate(zone, refresh=False):
    if refresh:
        _rate.cache_clear()
    return _rate(zone)
"""
EXPRESSION = """
_rate = None
def rate(zone, refresh=False):
    global _rate
    _rate = read() if refresh or _rate is None else _rate
    return _rate
"""
LOCAL = """
import threading
OWN = threading.local()
def rate(zone, refresh=False):
    if refresh or not hasattr(OWN, "rate"):
        OWN.rate = read()
    return OWN.rate
"""
ARRAY = """
import numpy
RATES, _is_loaded = numpy.zeros(1, int), False
def rate(zone, refresh=False):
    global _is_loaded
    if refresh or not _is_loaded:
        RATES[:], _is_loaded = read(), True
    return RATES[0]
"""
DEFAULT = "RATES = {}\ndef rate(zone): return RATES.setdefault(zone, read())"
OF_CACHETOOLS = CACHED % ("cachetools.TTLCache(9, 600)", "cachetools.cached(CACHE)")
IN_A_DICT = """
ALL = {"rate": None}
def rate(zone):
    if ALL["rate"] is None:
        ALL["rate"] = read()
    return ALL["rate"]
"""
RESETS = """
class Rates:
    def __init__(self): self.reset()
    def reset(self): self.price = None
    def get(self):
        if self.price is None:
            self.price = read()
        return self.price
ONE = Rates()
def rate(zone): return ONE.get()
"""
DROPS = LAZY + "def drop(is_due=True):\n    global _table\n    %s"
PROGRAMS = {
    "None": (LAZY, "m._table = None"),
    "None, in a function": (DROPS % "_table = None", "m.drop()"),
    "None, in a hot function": (DROPS % "_table = None", "[m.drop() for _ in range(40_000)]"),
    "None, in a hot loop": (LAZY, "for _ in range(40_000): m._table = None"),
    "None, if it is there": (DROPS % "if _table is not None: _table = None", "m.drop()"),
    "None, in a branch": (DROPS % "if is_due: _table = None; read()", "m.drop()"),
    "None, by setattr": (LAZY, "setattr(m, '_table', None)"),
    "None in a dict": (IN_A_DICT, "m.ALL['rate'] = None"),
    "method that others run": (RESETS, "m.Rates(), m.ONE.reset()"),
    "flag": (FLAGGED, "m._is_loaded = False"),
    "attribute": (SERVICE + "ONE = service()", "m.ONE.price = None"),
    "del, if it is there": (MEMO % "{}", "m.forget('north')"),
    "del in the script": (MEMO % "{}", "if 'north' in m.RATES: del m.RATES['north']"),
    "clear, if it is full": (MEMO % "{}", "if m.RATES: m.RATES.clear()"),
    "property's del": (PROPERTY, "try: del m.RATES.table\n    except AttributeError: pass"),
    "argument": (LAZY, "m.table(refresh=True)"),
    "None, and a load": (LAZY, "exec('m._table = None'); m.table()"),
    "table beside a flag": (FLAGGED, "m.load(force=True)"),
    "expression": (EXPRESSION, "m.rate('north', True)"),
    "thread's own": (LOCAL, "m.rate('north', True)"),
    "array": (ARRAY, "m.rate('north', True)"),
    "setdefault": (DEFAULT, "m.RATES.pop('north', None)"),
    "list": (ROWS, "m.rate('north', True)"),
    "key": (MEMO % "{}", "m.rate('north', True)"),
    "del, and a look-up": (MEMO % "{}", "m.forget('north'); m.rate('north')"),
    "del in a library's": (MEMO % "cachetools.LRUCache(9)", "m.forget('north'); m.rate('north')"),
    "pop": (MEMO % "{}", "m.RATES.pop('north', None)"),
    "ordered pop": (MEMO % "collections.OrderedDict()", "m.RATES.pop('north', default=None)"),
    "clear of a library's": (MEMO % "cachetools.LFUCache(9)", "m.RATES.clear()"),
    "property": (PROPERTY, "vars(m.RATES).pop('table', None)"),
    "property, and a read": (PROPERTY, "m.RATES.table; del m.RATES.table; m.RATES.table"),
    "inside a cached object": (SERVICE, "m.service().get(refresh=True)"),
    "clear that tasks may make": (CACHED % (None, "functools.lru_cache"), "m.rate('south', True)"),
    "cachetools": (OF_CACHETOOLS, "m._rate.cache_clear()"),
    "cachetools, by its cache": (OF_CACHETOOLS, "m.CACHE.clear(); m.rate('north')"),
    "ttl_cache": (CACHED % (None, "cachetools.func.ttl_cache()"), "m._rate.cache_clear()"),
}


@pytest.fixture
def rates(run, tmp_path):
    head = HEAD.format(path=str(tmp_path / "rate"))
    return lambda module, script: run(f"import m\n{script}", "", {"m": head + module}).split()


@pytest.mark.parametrize("name", PROGRAMS)
def test_tasks_have_what_the_client_has_loaded_again(rates, name):
    module, change = PROGRAMS[name]
    script = f"for it in '123456':\n    m.FILE.write_text(it)\n    {change}\n"
    assert rates(module, script + "    print(call(m.rate, 'north'))") == [*"123456"]


def test_a_reset_in_the_function_that_launches_counts(rates):
    script = """
def main(turns):
    for it in turns:
        m.FILE.write_text(it)
        m._table = None
        print(call(m.rate, 'north'))
main('123456')"""
    assert rates(LAZY, script) == [*"123456"]


@pytest.fixture
def alone(make_cluster, write_script, tmp_path):
    """Its tasks have one worker, until a reset."""

    def alone(script, **modules):
        for name, text in modules.items():
            write_script(HEAD.format(path=str(tmp_path / name)) + ASKS + text, f"{name}.py")
        script = write_script(f"import {', '.join(modules)}\n{script}")
        return run_script(script, cluster=make_cluster(1, 1, connect=False)).stdout.split()

    return alone


ASKS = f"""{LAZY}
import hopstep
def ask(): return hopstep.get(hopstep.remote(rate).remote('north'))
def raise_rates(): FILE.write_text(str(ask() + 1))
def pid(): return rate('north') and os.getpid()
"""


def test_a_second_tables_reset_in_one_script_reaches_tasks(alone):
    loop = "for it in '123':\n    {0}.FILE.write_text(it); {0}._table = None; print({0}.ask())\n"
    assert alone(loop.format("a") + loop.format("b"), a="", b="") == [*"123123"]


EARLY = [known("the line's counter comes before that call")] * (sys.version_info < (3, 12))


@pytest.mark.parametrize("then", [pytest.param(it, marks=EARLY) for it in ("ask()", "pass")])
def test_a_reset_right_after_a_call_that_launches_reaches_tasks(alone, then):
    module = f"def step():\n    global _table\n    raise_rates(); _table = None; {then}"
    script = "m.FILE.write_text('1')\nfor _ in range(3): m.step(), print(m.ask())"
    expect(alone(script, m=module), [*"234"])


def test_a_reset_counts_though_the_next_line_raises(alone):
    module = """
def use(text, options):
    global _table
    FILE.write_text(text)
    _table = None
    label = options['label']
    return str(label)
"""
    script = "for it in '1234':\n    try: m.use(it, {})\n    except KeyError: print(m.ask())"
    assert alone(script, m=module) == [*"1234"]


LOOPS = {
    "for": "_table = None\n    pids = []\n    for _ in turns:",
    "endless": "pids = list()\n    _table = None\n    while True:",
}
BATCH = """
def batch(turns):
    global _table
    {}
        pids.append(hopstep.get(hopstep.remote(pid).remote()))
        if len(pids) == len(turns): return pids
"""
TURNS = [known("each turn of a loop counts as a call")] * (sys.version_info < (3, 12))


@pytest.mark.parametrize("loop", [pytest.param("for", marks=TURNS), "endless"])
def test_one_reset_before_a_loop_costs_one_process(alone, loop):
    script = "m.FILE.write_text('1')\nprint(len({*m.batch(range(9)), *m.batch(range(9))}))"
    expect(alone(script, m=BATCH.format(LOOPS[loop])), ["2"])


@pytest.mark.parametrize("first", ["pass", "_table = None"])
def test_a_reset_with_no_counter_counts_in_each_turn_of_a_loop(alone, first):
    module = f"""
def turn(): return print(it := ask()) or FILE.write_text(str(it + 1)) and it
def main(turn):
    global _table
    {first}
    while True:
        _table = None
        if turn() == 4: return
"""
    assert alone("m.FILE.write_text('1'), m.main(m.turn)", m=module) == [*"1234"]


def test_a_reset_with_no_counter_counts_between_a_launch_and_a_loop(alone):
    module = """
def main(raise_rates, zones):
    global _table
    raise_rates()
    _table = None
    for _ in zones: pass
    return ask()
"""
    assert alone("m.FILE.write_text('1'), print(m.main(m.raise_rates, 'a'))", m=module) == ["2"]


def test_a_function_that_is_new_has_it_too(rates):
    turn = "m.FILE.write_text('{0}'); m.table(True); print(call(lambda: m.rate('north') or {0}))"
    assert rates(LAZY, "\n".join(map(turn.format, "123456"))) == [*"123456"]


@pytest.mark.parametrize("change", ["m.rate(zone, True)", "m.forget(zone); m.rate(zone)"])
def test_a_key_that_only_tasks_had_is_loaded_again(rates, change):
    script = f"""
for zone in 'abcdef':
    m.FILE.write_text('1')
    call(lambda it: m.rate(it), zone)
    m.FILE.write_text('2')
    {change}
    print(call(lambda it: m.rate(it), zone))"""
    assert rates(MEMO % "{}", script) == ["2"] * 6


TALLY = """
CALLS = {}
def rate(zone):
    if zone >= 0:
        CALLS["all"] = CALLS.get("all", 0) + 1
    return CALLS["all"]
"""
STATISTICS = """
CALLS, PEAK, MOST = {}, -1, -1
def rate(zone):
    global PEAK, MOST
    if "all" not in CALLS:
        CALLS["all"] = 0
    CALLS["all"] += 1
    if zone > PEAK:
        PEAK, MOST = zone, max(MOST, zone)
    return 1
"""
BOUNDED = """
RATES = collections.OrderedDict()
def rate(zone):
    if zone not in RATES:
        RATES[zone] = [read()]
        if len(RATES) > 2:
            RATES.pop(next(iter(RATES)))
    return RATES[zone][0]
"""
BUFFER = """
ROWS = []
def rate(zone):
    ROWS.append([])
    if len(ROWS) > 1:
        ROWS.clear()
    return 1
"""


@pytest.mark.parametrize(
    "module",
    [
        MEMO % "{}",
        CACHED % (None, "functools.lru_cache(2)"),
        TALLY,
        BUFFER,
        STATISTICS,
        BOUNDED,
        MEMO % "cachetools.LRUCache(2)",
    ],
    ids=["memo", "full cache", "tally", "buffer", "statistics", "bounded memo", "library's memo"],
)
def test_the_clients_plain_use_costs_no_process(rates, module):
    script = "m.FILE.write_text('1')\ndef pid(it): return m.rate(it) and os.getpid()\n"
    script += "print(len({m.rate(it) and call(pid, it) for it in range(40)}))"
    assert int(*rates(module, script)) < 20


PIDS = """
m.FILE.write_text('1')
pids, pid = set(), lambda: m.rate('north') and os.getpid()
for _ in range(40):
    %s
    pids.add(call(pid))
print(len(pids))"""


@pytest.mark.parametrize(
    ("module", "line"),
    [
        (DROPS % "if is_due: _table = None", "m.drop(False)"),
        (DROPS % "if read() > 1: _table = None", "m.drop()"),
        (DROPS % "if read() < 2: return\n    _table = None", "m.drop()"),
        (DROPS % "if _table and is_due: _table = None", "m.drop(False)"),
        (LAZY, "if len(pids) > 99: m._table = None"),
        (MEMO % "{}", "if len(m.RATES) > 99: m.RATES.clear()"),
        (RESETS, "m.Rates().reset(), len(pids) > 99 and m.ONE.reset()"),
        (DROPS % "FILE.open().close(); _table = None", "m.drop()"),
    ],
    ids=["argument", "call", "return", "two tests", "script", "size", "other object", "closes"],
)
def test_a_reset_that_the_client_passes_by_costs_no_process(rates, module, line):
    assert int(*rates(module, PIDS % line)) < 20


UNCOUNTED = [known("no instruction in that branch has a counter")] * (sys.version_info < (3, 12))
NOT_RUN = known("the client has no key, so it runs no line that drops one")
UNWATCHED = known("only code that the client had at a launch is watched")


@pytest.mark.parametrize(
    ("module", "line"),
    [
        pytest.param(DROPS % "if is_due: _table = None", "m.drop()", id="branch", marks=UNCOUNTED),
        pytest.param(LAZY, "exec('m._table = None')", id="new code", marks=UNWATCHED),
        pytest.param(MEMO % "{}", "[*map(m.forget, [*m.RATES])]", id="loop", marks=NOT_RUN),
    ],
)
def test_any_reset_that_leaves_no_trace_reaches_tasks(
    make_cluster, write_script, tmp_path, module, line
):
    write_script(HEAD.format(path=str(tmp_path / "rate")) + module, "m.py")
    script = f"import hopstep, m\nfor it in '12':\n    m.FILE.write_text(it), {line}\n"
    script += "    print(hopstep.get(hopstep.remote(m.rate).remote('north')))"
    done = run_script(write_script(script), cluster=make_cluster(1, 1, connect=False))
    expect(done.stdout, "1\n2\n")
