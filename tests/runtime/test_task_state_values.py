"""Seeds, caches, classes and settings that look like something else reach tasks as they are."""

import uuid

import pytest
from state_scripts import checker, runner

from known_issues.open_bugs import expect, known
from support import run_script

check, run = pytest.fixture(checker), pytest.fixture(runner)

MAKES = "import hashlib, numpy, os, random, secrets, uuid\nrng = numpy.random.default_rng({})\n"
DIGEST = "int(hashlib.md5(b'run-7').hexdigest(), 16)"


@known("a seed of 128 bits that nothing holds is taken for the system's")
def test_a_generator_keeps_a_computed_seed(run):
    script = MAKES.format(DIGEST) + "print(call(lambda: rng.integers(10**15)))"
    expect(run(script, "", {}), run(script, "", {}, "plain"))


@known("a seed of 128 bits that nothing holds is taken for the system's")
def test_a_modules_generator_keeps_a_computed_seed_and_its_place(run):
    module = MAKES.format(DIGEST) + "def f(): return rng.integers(10**15)"
    program = "import m\nm.f()\nprint(call(m.f))", "", {"m": module}
    expect(run(*program), run(*program, "plain"))


@pytest.mark.parametrize("is_early", [False, True], ids=["after hopstep", "before"])
@pytest.mark.parametrize(
    "seed",
    [
        "",
        "random.getrandbits(128)",
        "secrets.randbits(128)",
        "uuid.uuid4().int",
        "int.from_bytes(os.urandom(16), 'little')",
    ],
)
def test_a_seed_from_the_system_is_drawn_anew_in_each_worker(run, seed, is_early):
    script = "draw = hopstep.remote(max_calls=1)(lambda: rng.integers(10**15))\n"
    script += "print(len({hopstep.get(draw.remote()) for _ in 'ab'}))"
    makes = MAKES.format(seed)
    assert run(makes * (not is_early) + script, makes * is_early, {}) == "2\n"


def test_a_global_may_hold_the_name_of_one_of_our_functions(check):
    module = "FIRST, STYLE, LAST = 'one', 'named', 'two'\ndef f(): return FIRST, STYLE, LAST"
    check("import m\nprint(call(m.f))", "", {"m": module}, None)


def test_a_task_has_the_foreign_keys_that_the_client_has_turned_on(check):
    module = """
import sqlite3
DB = sqlite3.connect(__file__ + ".db")
def create(): DB.executescript('''
    pragma foreign_keys = on;
    create table if not exists orders (id primary key);
    create table if not exists lines (id references orders on delete cascade);
    insert into orders values (1); insert into lines values (1)''')
def cancel():
    with DB: DB.execute("delete from orders")
    return DB.execute("select * from lines").fetchall()"""
    check("import m\nm.create()\nprint(call(m.cancel))", "", {"m": module}, None)


def test_a_getter_sets_only_the_levels_that_it_has_not_set_in_the_client(check):
    module = """
import functools, logging
@functools.cache
def log(name): return logging.getLogger(name).setLevel(10) or logging.getLogger(name)
def f(): return log("a").level, log("b").level"""
    script = "import m\nm.log('a').setLevel(30), m.logging.getLogger('b').setLevel(40)\n"
    check(script + "print(call(m.f))", "", {"m": module}, None)


@known("a getter that stores what comes from an argument spares no logger")
def test_a_getter_that_takes_a_name_keeps_the_clients_level(run):
    module = """
import logging
_log = None
def log(name="app"):
    global _log
    if _log is None:
        _log = logging.getLogger(name)
        _log.setLevel(20)
    return _log
def f(): return log().level"""
    expect(run("import m\nm.log().setLevel(10)\nprint(call(m.f))", "", {"m": module}), "10\n")


def test_a_getter_sets_the_level_that_a_task_asks_for(run):
    module = """
import logging
_log = None
def log(name="app", verbose=False):
    global _log
    if _log is None or verbose:
        _log = logging.getLogger(name)
        _log.setLevel(logging.INFO)
        if verbose: _log.setLevel(logging.DEBUG)
    return _log"""
    script = "import m\nm.log()\nprint(call(lambda: m.log(verbose=True).level))"
    assert run(script, "", {"m": module}) == "10\n"


@pytest.fixture
def run_alone(make_cluster, write_script):
    """Its tasks all have one worker."""
    cluster = make_cluster(1, 1, connect=False)
    return lambda script, *args: run_script(write_script(script), *args, cluster=cluster).stdout


CACHE = """
import cachetools, os, pathlib
RATES, PATH = cachetools.{}, pathlib.Path(__file__ + '.out')
def rate(key):
    if key not in RATES: RATES[key] = PATH.read_text()
    return RATES[key], os.getpid()
"""
READS = """
import hopstep, m
found, rate = [], hopstep.remote(m.rate)
for it in '12345':
    m.PATH.write_text(it), {}
    found.append(hopstep.get(rate.remote('fuel')))
print(*[len(set(it)) for it in zip(*found)])
"""


@pytest.mark.parametrize("cache", ["TTLCache(2, 600)", "LRUCache(2)"])
@pytest.mark.parametrize(
    ("client", "counts"),
    [("m.RATES.pop('fuel', None)", "5 5\n"), ("m.rate(it)", "1 1\n")],
    ids=["pops", "evicts"],
)
def test_a_pop_from_a_librarys_cache_reaches_tasks(run_alone, write_script, cache, client, counts):
    write_script(CACHE.format(cache), "m.py")
    assert run_alone(READS.format(client)) == counts


def test_a_caches_bound_pop_can_be_pickled_once_one_is_watched(run_alone, write_script):
    write_script(CACHE.format("LRUCache(2)"), "m.py")
    script = """
import pickle
use = hopstep.remote(lambda pop: pop('toll'))
for cache in m.cachetools.LRUCache(2), m.RATES:
    cache['toll'] = 7
    print(hopstep.get(use.remote(cache.pop)), pickle.loads(pickle.dumps(cache.pop))('toll'))
"""
    assert run_alone(READS.format("") + script) == "1 1\n7 7\n7 7\n"


def test_a_task_knows_the_class_of_an_earlier_runs_result(run_alone):
    script = """
import sys, hopstep
class Quote: pass
job = hopstep.submit(lambda: Quote(), key=sys.argv[1])
job.result()
print(hopstep.get(hopstep.remote(lambda it: isinstance(it[0].result(), Quote)).remote([job])))
print(hopstep.get(hopstep.remote(lambda it: type(it[0].result())).remote([job])) is Quote)
"""
    key = uuid.uuid4()
    assert [run_alone(script, key) for _ in range(2)] == ["True\nTrue\n"] * 2


def test_a_task_has_its_temporary_folder_beside_a_preloaded_library(run_alone, tmp_path):
    script = """
import hopstep, os, tempfile, xml.dom.minidom
os.environ['TMPDIR'] = os.path.dirname(__file__)
hopstep.init(preload=['xml.dom.minidom'])
print(hopstep.get(hopstep.remote(lambda: tempfile.gettempdir()).remote()))
"""
    assert run_alone(script) == f"{tmp_path}\n"
