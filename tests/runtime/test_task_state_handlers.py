"""A worker does not repeat the program's exit handlers, and a task that leaves one data raises."""

import pytest

from support import run_script

MODULE = """
import atexit, ctypes, functools, logging, os, shutil, tempfile, threading, weakref
from pathlib import Path
OUT, PARTS = Path(__file__).with_name("out"), Path(__file__).with_name("parts")
PARTS.mkdir(exist_ok=True)
ROWS, CALLS = [], []
def emit(*rows):
    with open(OUT, "a") as file: file.writelines(f"{it} " for it in rows)
def f(): CALLS.append(1)
"""
SCRIPT = """
import os, sys, time, hopstep
def call(function):
    task = hopstep.remote(max_calls=1)(lambda: (function(), os.getpid())[1])
    try: pid = hopstep.get(task.remote())
    except hopstep.exceptions.StateError as error: return print(str(error).split('"')[-2])
    while os.path.exists(f"/proc/{pid}"): time.sleep(0.01)
import m
m.emit("client")
"""


@pytest.fixture
def run(shared_cluster, write_script, tmp_path):
    def run(module, script="call(m.f)"):
        """The name that a refusal gives, and the rows once the client has ended."""
        write_script(MODULE + module, "m.py")
        done = run_script(write_script(SCRIPT + script), cluster=shared_cluster)
        return " ".join(done.stdout.split() + (tmp_path / "out").read_text().split())

    return run


ONCE = {
    "a goodbye": "atexit.register(emit, 'end')",
    "finalize": "weakref.finalize(emit, emit, 'end')",
    "an old copy": "ROWS += ['end']\natexit.register(lambda: emit(*ROWS))",
    "a set-up's": "@functools.cache\ndef f(): atexit.register(emit, 'end')",
    "beside a lazy logger": """
DB = None
def db():
    global DB
    if DB is None: DB = logging.getLogger("db")
    return DB
atexit.register(lambda: emit("end") or db())
f = db""",
    "a cached constant": """
name = functools.cache(lambda: "end")
atexit.register(lambda: emit(name()))
def f(): name()""",
    "an attribute that it does not read": """
class Service:
    calls, memo = 0, None
    @functools.cached_property
    def rates(self): return {"km": 2}
    def goodbye(self): emit("end")
atexit.register((IT := Service()).goodbye)
def f(): IT.calls, IT.memo = IT.calls + 1, [IT.rates]""",
    "beside an engine that tasks use": """
import sqlalchemy
ENGINE = sqlalchemy.create_engine(f"sqlite:///{PARTS}/db")
def f():
    with ENGINE.connect() as it: it.execute(sqlalchemy.text("select 1"))
atexit.register(lambda: f() or emit("end"))""",
    "by a variable, `getattr` and a sentinel": """
MISSING = object()
atexit.register(lambda: emit(os.getenv("NO", getattr(MISSING, "word", "end"))))""",
    "beside a table that tasks use": """
import sqlalchemy
TABLE = sqlalchemy.Table("end", sqlalchemy.MetaData(), sqlalchemy.Column("a", sqlalchemy.Integer))
def f():
    with sqlalchemy.create_engine("sqlite://").begin() as it:
        TABLE.create(it), it.execute(TABLE.select()).all()
atexit.register(lambda: emit(TABLE.name))""",
    "through a library's function": """
import numpy
def f(): numpy.array_str(numpy.ones(1))
atexit.register(lambda: numpy.array_str(numpy.ones(1)) and emit("end"))""",
}


@pytest.mark.parametrize("name", ONCE)
def test_only_the_client_runs_a_handler(run, name):
    assert run(ONCE[name], "m.f(), call(m.f)") == "client end"


def test_native_code_leaves_the_clients_rows_though_tasks_have_other_data(run):
    module = "atexit.register(ctypes.CDLL(None).creat, bytes(OUT), 0o666)"
    assert run(module, "call(m.f), print(m.OUT.read_text())") == "client"


def test_the_clients_buffered_rows_are_saved_once(run):
    module = "atexit.register(lambda: emit(*ROWS))\ndef f(): len(ROWS)"
    assert run(module, "m.ROWS.append('row'), call(m.f)") == "client row"


def test_a_clean_up_by_pattern_waits_for_the_client(run):
    module = "atexit.register(lambda: [it.unlink() for it in PARTS.glob('*')])\n"
    module += "def f(): CALLS.append((PARTS / 'a').write_text('row'))"
    assert run(module, "call(m.f), print(*os.listdir(m.PARTS))") == "a client"


def test_only_the_client_merges_parts(run):
    module = "atexit.register(lambda: emit(*(it.read_text() for it in PARTS.iterdir())))\n"
    assert run(module + "def f(): (PARTS / 'a').write_text('row')") == "client row"


SAVE = "def save(rows=ROWS): emit(*rows)\n"
LEFT = {
    "a default": (SAVE + "atexit.register(save)", "m.save"),
    "a lambda": ("atexit.register(lambda: emit(*ROWS))", "m.atexit"),
    "an argument": ("atexit.register(lambda rows: emit(*rows), ROWS)", "m.atexit"),
    "finalize": (SAVE + "weakref.finalize(emit, save)", "m.save"),
    "a closing method of its own": (
        "class Batch:\n    rows = ROWS\n    def flush(self): emit(*self.rows)\n"
        "    def close(self): self.flush()\natexit.register(Batch().close)",
        "m.Batch.close",
    ),
    "a function's attribute": (
        "def f(): f.rows.append('row')\nf.rows = []\natexit.register(lambda: emit(*f.rows))",
        "m.atexit",
    ),
    "a constant's `getattr`": (
        "class Book: rows = ROWS\natexit.register(lambda: emit(*getattr(Book, 'rows')))",
        "m.atexit",
    ),
    "a module's `__getattr__`": (
        "import m\ndef __getattr__(name):\n    if name == 'rows': return ROWS\n"
        "    raise AttributeError(name)\natexit.register(lambda: emit(*m.rows))",
        "m.atexit",
    ),
    "a private global": ("__rows = ROWS\natexit.register(lambda: emit(*__rows))", "m.atexit"),
    "an object that is passed on whole": (
        "import dataclasses\n@dataclasses.dataclass\nclass Book:\n    rows: list\n"
        "    def save(self): emit(*dataclasses.astuple(self)[0])\natexit.register(Book(ROWS).save)",
        "m.Book.save",
    ),
    "a part of its own": (
        "def part(): return PARTS / str(os.getpid())\ndef f(): part().write_text('row')\n"
        "@atexit.register\ndef publish(): part().exists() and emit(part().read_text())",
        "m.publish",
    ),
}


@pytest.mark.parametrize("name", LEFT)
def test_a_task_that_leaves_data_raises_and_names_a_remedy_that_works(run, name):
    module, label = LEFT[name]
    script = f"call(m.f), hopstep.per_worker({label!r}), call(m.f)"
    assert run(f"def f(): ROWS.append('row')\n{module}", script) == f"{label} client row"


STILL_RUN = {
    "it only closes": """
class Service:
    def close(self): logging.info("closing"), self.file.close()
(IT := Service()).file = open(OUT, "a")
atexit.register(IT.close)
def f(): IT.file.write("row "), vars(IT).update(calls=1)""",
    "a timer leaves the row": """
atexit.register(lambda: emit(*ROWS))
def add(): threading.main_thread().join(), ROWS.append("row")
def f(): threading.Thread(target=add).start()""",
    "no name leads to the row": """
atexit.register(lambda: emit(*globals()["rows".upper()]))
def f(): ROWS.append("row")""",
    "a getter's object may have the row": """
import types
settings = functools.cache(types.SimpleNamespace)
atexit.register(lambda: emit(getattr(settings(), 'name', '')))
def f(): settings().name = 'row'""",
    "a library's object that looks like a client has the row": """
import urllib.request
(IT := urllib.request.OpenerDirector()).request = None
atexit.register(lambda: emit(*IT.handle_error))
def f(): IT.handle_error["row"] = 1""",
    "a task stages a file in a TemporaryDirectory": """
STAGE = tempfile.TemporaryDirectory()
atexit.register(lambda: emit(*(it.read_text() for it in Path(STAGE.name).iterdir())))
def f(): os.system(f"echo row > {STAGE.name}/a")""",
    "an import has opened a part": """
PART = open(PARTS / os.urandom(8).hex(), "w")
atexit.register(lambda: PART.close() or emit(Path(PART.name).read_text()))
def f(): PART.write("row")""",
    "an engine has the row in memory": """
import sqlalchemy
ENGINE = sqlalchemy.create_engine("sqlite://")
def sql(text):
    with ENGINE.begin() as it: return it.exec_driver_sql(text).cursor
sql("create table t (row)")
atexit.register(lambda: emit(*ENGINE.connect().exec_driver_sql("select * from t").scalars()))
def f(): sql("insert into t values ('row')")""",
    "a subclass has the row": """
class Base: pass
class Kind(Base): rows = ROWS
atexit.register(lambda: emit(*Base.__subclasses__()[0].rows))
def f(): ROWS.append("row")""",
    "a library calls back": """
import sched
(LATER := sched.scheduler()).enter(0, 0, lambda: emit(*ROWS))
atexit.register(lambda: LATER.run(False))
def f(): ROWS.append("row")""",
    "a variable has the row": """
atexit.register(lambda: emit(os.getenv("ROW", "")))
def f(): os.environ["ROW"] = 'row'""",
    "a session has the cookie": """
import requests
SESSION = requests.Session()
atexit.register(lambda: emit(*SESSION.cookies.keys()))
def f(): SESSION.cookies.set("row", "a")""",
    "its own database has the row": """
import sqlite3
DB = sqlite3.connect(PARTS / os.urandom(8).hex(), isolation_level=None)
DB.execute("create table t (row)")
atexit.register(lambda: emit(*(it[0] for it in DB.execute("select * from t"))))
def f(): DB.execute("insert into t values ('row')")""",
    "a singleton has the row": """
class One(type):
    made = {}
    def __call__(cls): return cls.made.setdefault(cls, [])
class Book(metaclass=One): pass
atexit.register(lambda: emit(*Book()))
def f(): Book().append("row")""",
    "a library's cache has the row": """
import cachetools
@cachetools.cached({})
def rows(): return []
atexit.register(lambda: emit(*rows()))
def f(): rows().append("row")""",
    "a flag is set": """
IS_USED = False
atexit.register(lambda: IS_USED and emit("row"))
def f():
    global IS_USED
    IS_USED = True""",
    "a task registers it": "def f(): atexit.register(emit, 'row')",
}


@pytest.mark.parametrize("name", STILL_RUN)
def test_a_worker_runs_a_handler_that_the_clients_cannot_stand_for(run, name):
    assert run(STILL_RUN[name]) == "client row"


def test_a_handler_that_is_unregistered_refuses_nothing(run):
    module = SAVE + "atexit.unregister(atexit.register(save))\ndef f(): ROWS.append('row')"
    assert run(module) == "client"


def test_a_late_import_hides_no_tasks_data(run, write_script):
    write_script("", "late.py")
    module = SAVE + "atexit.register(save)\ndef f():\n    ROWS.append('row')\n    import late"
    assert run(module) == "m.save client"


def test_a_worker_removes_the_temporary_folder_of_a_withheld_handler(run, tmp_path):
    module = f"tempfile.tempdir = {str(tmp_path / 'parts')!r}\nSCRATCH = tempfile.mkdtemp()\n"
    module += "atexit.register(lambda: (emit('end'), shutil.rmtree(SCRATCH)))"
    assert (run(module), [*(tmp_path / "parts").iterdir()]) == ("client end", [])


def test_an_actors_data_is_saved_as_it_ends(run):
    script = """
@hopstep.remote
class Book:
    def add(self): return m.ROWS.append("row") or os.getpid()
pid = hopstep.get((book := Book.remote()).add.remote())
del book
while os.path.exists(f"/proc/{pid}"): time.sleep(0.01)
"""
    assert run(SAVE + "atexit.register(save)", script) == "client row"


@pytest.mark.debugger
def test_a_marked_task_is_judged_as_any_other(run):
    script = """
from hopstep.debug import Session
with Session() as session, session.marking(): call(m.f), call(m.g)
"""
    module = (
        SAVE + "atexit.register(save), atexit.register(emit, 'end')\ndef g(): ROWS.append('row')"
    )
    assert run(module, script) == "m.save client end"


def test_one_that_only_writes_to_stderr_refuses_no_task(run):
    module = """import sys
row = functools.cache(lambda number: [number])
atexit.register(lambda: sys.stderr.write(f"{row.cache_info()}"))
def f(): row(1)"""
    assert run(module) == "client"


def test_what_only_a_tasks_import_has_left_is_saved(run, write_script):
    write_script("import m\nm.ROWS.append('row')", "late.py")
    assert run(SAVE + "atexit.register(save)\ndef f(): import late") == "client row"


def test_a_librarys_cache_refuses_no_task(run):
    module = "import random\nDICE = random.Random()\ndef f(): DICE.random()\n"
    assert run(module + "atexit.register(lambda: f() or emit())") == "client"


def test_what_the_client_moves_on_is_no_tasks_data(run):
    module = """import contextvars
REQUEST = contextvars.ContextVar("request", default="-")
atexit.register(lambda: emit(REQUEST.get()))
def f(): return REQUEST.get()"""
    script = """
for it in range(8):
    m.REQUEST.set(f"r{it}")
    assert hopstep.get(hopstep.remote(m.f).remote()) == m.f()
"""
    assert run(module, script) == "client r7"


def test_a_handler_reaches_what_it_imports_by_a_relative_name(run, write_script):
    write_script("", "app/__init__.py"), write_script("ROWS = []", "app/buffer.py")
    ending = "import atexit\n@atexit.register\ndef save():\n    from .buffer import ROWS\n"
    write_script(ending + "    open('/dev/null', 'w').writelines(ROWS)", "app/ending.py")
    module = "from app import buffer, ending\ndef f(): buffer.ROWS.append('row')"
    assert run(module) == "app.ending.save client"
