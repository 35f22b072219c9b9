"""Records unfinished jobs that need their client's module state: `python record.py RELEASE.tar.xz`.

It is `../record.py` with another program. Beside each job it keeps what that release's task gave.
"""

import importlib.util
import sys
import tempfile
from pathlib import Path

import hopstep

CLIENT = """
import decimal, functools, json, logging, os, signal, socket, sys
from unittest import mock

import hopstep
import tariffs

@functools.cache
def own_settings():
    return {"zone": "north"}

class Toll(tariffs.Fee):
    euros = 4

def of_script():
    return own_settings(), Toll().euros, isinstance(3, tariffs.Fee)

def run(function):
    return repr(function())

def run_later(function):
    tariffs.hold()
    return repr(function())

tariffs.DRY_RUN, tariffs.RATES["north"], tariffs.Lane.km = True, 7, 12
tariffs.LANES.append(tariffs.Lane())
tariffs.GRID[1], tariffs.MANY[5], tariffs.PASSWORD = 3, 9, "made up"
tariffs.ZONE = tariffs.Zone.SOUTH
tariffs.Fee.register(int)
tariffs.settings()["currency"], own_settings()["zone"] = "EUR", "south"
tariffs.rate("east")["fuel"] = 2
tariffs.db().execute("insert into orders values (5)")
tariffs.DB.execute("create table stops as select 6")
tariffs.load(), tariffs.logger().setLevel(5)
os.environ["TARIFF"], decimal.getcontext().prec = "night", 3
logging.basicConfig(level=logging.INFO)
socket.setdefaulttimeout(30)
mock.patch("socket.getfqdn", lambda: "made up").start()
if hasattr(hopstep, "share"):
    for name in "__main__.own_settings", "tariffs.settings", "tariffs.rate", "tariffs.logger":
        hopstep.share(name)
    for name in "tariffs.db", "tariffs.DB":
        hopstep.per_worker(name)

jobs = {}
for function in [of_script, *tariffs.READERS]:
    tariffs.count()
    try:
        answer = hopstep.get(hopstep.remote(run).options(max_calls=1).remote(function))
    except RuntimeError:
        continue
    jobs[function.__name__] = hopstep.submit(run_later, function).id, answer
print(json.dumps({"python": sys.version_info[:2], "jobs": jobs}), flush=True)
os.kill(os.getpid(), signal.SIGKILL)
"""

TARIFFS = """
import abc, decimal, enum, functools, logging, os, socket, sqlite3, threading, time, types
import numpy

class Lane:
    km = 1

class Zone(enum.Enum):
    NORTH, SOUTH = 1, 2

class Fee(abc.ABC):
    pass

DRY_RUN, PASSWORD, RATES, LANES, ZONE = False, None, {"north": 1}, [], Zone.NORTH
VIEW, GRID, MANY, LARGE = types.MappingProxyType(RATES), numpy.zeros(2), [0] * 200, bytes(9 << 20)
LOCK, DB, PID, ROWS, calls = threading.Lock(), sqlite3.connect(":memory:"), os.getpid(), [], 0

def hold():
    while "RECORDING" in os.environ:
        time.sleep(0.1)

@functools.cache
def settings():
    return {"currency": "NOK"}

@functools.lru_cache
def rate(lane):
    return {"km": 1}

@functools.cache
def load():
    ROWS.append(1)

@functools.cache
def logger():
    return logging.getLogger("tariffs")

@functools.cache
def db():
    it = sqlite3.connect(":memory:")
    it.execute("create table orders (kg)")
    return it

def count():
    global calls
    calls += 1
    return calls

def values():
    with LOCK:
        return DRY_RUN, dict(VIEW), [it.km for it in LANES], ZONE, MANY[5], PID == os.getpid()

def arrays():
    return GRID.tolist(), len(LARGE)

def caches():
    return settings(), rate("east"), load(), ROWS, logger().level

def databases():
    tables = DB.execute("select name from sqlite_master").fetchall()
    return db().execute("select * from orders").fetchall(), tables

def of_process():
    of_socket = socket.getdefaulttimeout(), socket.getfqdn.__name__
    return os.getenv("TARIFF"), decimal.Decimal(1) / 3, logging.root.level, of_socket

READERS = [values, arrays, caches, databases, of_process, count]
"""

ACTORS = """
import hopstep
from hopstep.util import ActorPool
from hopstep.util.queue import Queue

@hopstep.remote
class Till:
    def add(self, amount):
        return 100 + amount

def use_actors(pool, kind=Till):
    pool.push(kind.remote())
    (queue := Queue()).put(20)
    return list(pool.map(lambda till, amount: till.add.remote(amount), [queue.get()]))

actors = functools.partial(use_actors, ActorPool([]))
actors.__name__ = "actors"
READERS[:0] = [actors, lambda: hopstep.get(Till.remote().add.remote(20))]
"""

if __name__ == "__main__":
    spec = importlib.util.spec_from_file_location("plain", Path(__file__).parents[1] / "record.py")
    spec.loader.exec_module(plain := importlib.util.module_from_spec(spec))
    plain.CLIENT, plain.TARIFFS = CLIENT, TARIFFS
    if hasattr(hopstep, "get_actor"):
        plain.TARIFFS += ACTORS
    if hopstep.__version__ == "0.4.0":
        # It could not send a view.
        plain.TARIFFS = TARIFFS.replace("types.MappingProxyType(RATES)", "RATES")
    with tempfile.TemporaryDirectory() as folder:
        plain.record(Path(folder), Path(sys.argv[1]))
