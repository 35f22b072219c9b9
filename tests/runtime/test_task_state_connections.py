"""A task whose connection is not set as the client's raises, wherever the program keeps it."""

import pytest
import test_task_state_servers as servers
from test_task_state_effects import TRIED

postgres, run = servers.postgres, servers.run

SQLITE = """
import contextvars, functools, sqlite3, threading
def connect(): return sqlite3.connect({!r})
connect().execute('create table if not exists t (a)')
def rows(): return connect().execute('select a from t').fetchall()
def add(): get().execute('insert into t values (1)')
# No reading of the code shows it, as with a driver's method.
def autocommit(on): return sqlite3.Connection.isolation_level.__set__(get(), None if on else '')
"""
GETTERS = {
    "global": "_db = None\ndef get():\n    global _db\n    _db = _db or connect()\n    return _db",
    "cache": "get = functools.cache(connect)",
    "cache by name": "@functools.cache\ndef by(name): return connect()\ndef get(): return by('a')",
    "dict": "ALL = {}\ndef get():\n    if 'a' not in ALL: ALL['a'] = connect()\n"
    "    return ALL['a']",
    "class": "class Db:\n    one = None\ndef get():\n    Db.one = Db.one or connect()\n"
    "    return Db.one",
    "thread": "HERE = threading.local()\ndef get():\n"
    "    if not hasattr(HERE, 'db'): HERE.db = connect()\n    return HERE.db",
    "closure": "def make(db=None):\n    def get():\n        nonlocal db\n"
    "        db = db or connect()\n        return db\n    return get\nget = make()",
    "cursor": "CURSOR = connect().cursor()\ndef get(): return CURSOR.connection",
    "default": "def get(db=connect()): return db",
    "method": "RUN = connect().execute\ndef get(): return RUN.__self__",
    "variable": "DB = contextvars.ContextVar('db', default=connect())\ndef get(): return DB.get()",
}
SAID = """
import m
def said(function):
    try: return call(function)
    except hopstep.exceptions.StateError as error: return str(error).splitlines()[-1]
"""


@pytest.fixture
def sqlite(run, tmp_path):
    head = SQLITE.format(str(tmp_path / "rows.db"))
    return lambda script, getter: run(TRIED + script, "", {"m": head + GETTERS[getter]})


@pytest.mark.parametrize("getter", GETTERS)
def test_a_task_raises_only_while_the_clients_connection_is_set_otherwise(sqlite, getter):
    script = """f = lambda: m.get().isolation_level
print(tried(f)), m.get(), print(tried(f))
m.autocommit(True), print(tried(f))
m.autocommit(False), print(tried(f))"""
    assert sqlite(script, getter).split() == ["ran", "ran", "StateError", "ran"]


def test_the_error_names_the_setting_and_a_remedy_that_works(sqlite):
    script = f"""{SAID}f = lambda: m.get().isolation_level
m.autocommit(True)
print(said(f)), hopstep.per_worker('m.CURSOR'), print(repr(said(f)))"""
    error, after = sqlite(script, "cursor").splitlines()
    assert "m.CURSOR.connection has isolation_level=None in the client" in error
    assert 'per_worker("m.CURSOR")' in error and after == "''"


@pytest.mark.parametrize("getter", ["global", "cache", "cursor"])
def test_a_task_may_set_its_own_connection(sqlite, getter):
    script = """def f():
    db = m.get()
    db.isolation_level, db.row_factory = None, m.sqlite3.Row
    m.add()
m.get(), print(tried(f), tried(f), m.rows())"""
    assert sqlite(script, getter) == "ran ran [(1,), (1,)]\n"


def test_a_task_that_reaches_no_such_connection_runs(sqlite):
    script = "m.autocommit(True)\nprint(tried(m.add), tried(m.rows))"
    assert sqlite(script, "cursor") == "StateError ran\n"


def test_a_child_raises_too(sqlite):
    script = "m.autocommit(True)\nprint(tried(lambda: call(m.add)))"
    assert sqlite(script, "cursor") == "StateError\n"


SERVER = """
import functools, psycopg2, psycopg2.pool, sqlalchemy
DSN = 'host={0} user=postgres'
def engine(): return sqlalchemy.create_engine('postgresql+psycopg2://postgres@/?host={0}')
def apart(text):
    with psycopg2.connect(DSN) as db: (it := db.cursor()).execute(text)
    return it
INSERT = 'insert into c values (1)'
"""
KEPT = {
    "pool": (
        "POOL = psycopg2.pool.SimpleConnectionPool(1, 2, DSN)\n"
        "def add(): (db := POOL.getconn()).cursor().execute(INSERT), POOL.putconn(db)",
        "(db := m.POOL.getconn()).set_session(autocommit=True), m.POOL.putconn(db)",
    ),
    "SQLAlchemy's connection": (
        "DB = engine().connect()\ndef add(): DB.exec_driver_sql(INSERT)",
        "m.DB.execution_options(isolation_level='AUTOCOMMIT')",
    ),
    "SQLAlchemy's lazy connection": (
        "get = functools.cache(lambda: engine().connect())\n"
        "def add(): get().exec_driver_sql(INSERT)",
        "m.get().execution_options(isolation_level='AUTOCOMMIT')",
    ),
    "engine": (
        "ENGINE = engine()\ndef add(): ENGINE.connect().exec_driver_sql(INSERT)",
        "m.ENGINE.update_execution_options(isolation_level='AUTOCOMMIT')",
    ),
    "another engine": (
        "ENGINE = engine()\ndef add(): ENGINE.connect().exec_driver_sql(INSERT)",
        "m.ENGINE = m.ENGINE.execution_options(isolation_level='AUTOCOMMIT')",
    ),
    "psycopg 3": (
        "import psycopg\nget = functools.cache(lambda: psycopg.connect(DSN))\n"
        "def add(): get().execute(INSERT)",
        "m.get().set_autocommit(True)",
    ),
}


@pytest.mark.parametrize("name", KEPT)
def test_no_row_is_lost_to_the_clients_autocommit(run, postgres, name):
    module, change = KEPT[name]
    pytest.importorskip("psycopg" if "3" in name else "psycopg2")
    script = f"m.apart('create table if not exists c (a int); delete from c')\n{change}\n"
    script += "print(tried(m.add), m.apart('table c').fetchall())"
    said = run(TRIED + script, "", {"m": SERVER.format(postgres) + module})
    assert said in ("StateError []\n", "ran [(1,)]\n")


def test_a_task_does_not_write_on_its_own_connection_if_the_clients_is_read_only(run, postgres):
    module = "get = functools.cache(lambda: psycopg2.connect(DSN))\n"
    module += "def add(): get().cursor().execute(INSERT), get().commit()"
    script = "m.apart('create table if not exists c (a int); delete from c')\n"
    script += "m.get().set_session(readonly=True)\n"
    script += "print(tried(m.add), m.apart('table c').fetchall())"
    assert run(TRIED + script, "", {"m": SERVER.format(postgres) + module}) == "StateError []\n"


def test_an_engine_with_the_options_of_its_import_runs(run, postgres):
    module = "ENGINE = engine().execution_options(isolation_level='AUTOCOMMIT')\n"
    module += "def add(): ENGINE.connect().exec_driver_sql(INSERT)"
    script = "m.apart('create table if not exists c (a int); delete from c')\n"
    script += "print(tried(m.add), m.apart('table c').fetchall())"
    assert run(TRIED + script, "", {"m": SERVER.format(postgres) + module}) == "ran [(1,)]\n"


def test_the_clients_use_of_its_pool_needs_no_new_worker(run, postgres):
    module = (
        "ENGINE = engine()\ndef f():\n    with ENGINE.connect(): return __import__('os').getpid()"
    )
    script = """m.f()
first = tried(m.f)
with m.ENGINE.connect(), m.ENGINE.connect(): pass
print(first in [tried(m.f) for _ in range(20)])"""
    assert run(TRIED + script, "", {"m": SERVER.format(postgres) + module}) == "True\n"


def test_no_servers_function_writes_if_the_clients_connection_is_read_only(run, postgres):
    module = "get = functools.cache(lambda: psycopg2.connect(DSN))\n"
    module += "def add(): get().cursor().execute('select bump()'), get().commit()"
    script = "m.apart('create table if not exists c (a int); delete from c')\n"
    script += "m.apart('create or replace function bump() returns void language sql"
    script += " as $$insert into c values (1)$$')\n"
    script += "m.get().set_session(readonly=True)\n"
    script += "print(tried(m.add), m.apart('table c').fetchall())"
    assert run(TRIED + script, "", {"m": SERVER.format(postgres) + module}) == "StateError []\n"
