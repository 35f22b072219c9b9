"""An import that a worker repeats leaves the rows on a database's server."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile

import pytest
from state_scripts import runner
from test_task_state_effects import TRIED

from support import eventually

run = pytest.fixture(runner)


def tool(name):
    return shutil.which(name) or pytest.skip(f"{name} is not installed")


@contextlib.contextmanager
def serving(command, connect, **options):
    def is_up():
        with contextlib.suppress(Exception):
            return connect()

    with subprocess.Popen(command, stdout=subprocess.DEVNULL, **options) as server:
        try:
            eventually(is_up, what="the server's start")
            yield
        finally:
            server.send_signal(signal.SIGINT)


@pytest.fixture(scope="module")
def postgres():
    """The folder of its socket. It does not run as root."""
    psycopg2, server = pytest.importorskip("psycopg2"), os.path.realpath(tool("postgres"))
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        os.chmod(folder, 0o777)
        options = {"cwd": folder, "user": None if os.getuid() else "nobody"}
        make = [tool("initdb"), "-N", "--no-locale", "-A", "trust", "-U", "postgres", "data"]
        try:
            subprocess.run(make, check=True, stdout=subprocess.DEVNULL, **options)
        except OSError as error:
            pytest.skip(f"PostgreSQL cannot be run as a user other than root: {error}")
        command = [server, "-D", "data", "-F", "-h", "", "-k", folder]
        with serving(command, lambda: psycopg2.connect(host=folder, user="postgres"), **options):
            yield folder


POSTGRES = """
import functools, psycopg2, psycopg2.extras as extras, psycopg2.sql as sql
def cursor(**options):
    (db := psycopg2.connect(host={!r}, user='postgres', **options)).autocommit = True
    return db.cursor()
def rows():
    (it := cursor()).execute('select a from t')
    return it.fetchall()
@functools.cache
def begin():
    cursor().execute('create table if not exists t (a int)')
    {}
"""
STATEMENTS = {
    "truncate": "cursor().execute('truncate t')",
    "composed": "cursor().execute(sql.SQL('delete from {}').format(sql.Identifier('t')))",
    "values": "extras.execute_values(cursor(), 'insert into t values %s', [(1,)])",
    "subclass": "cursor(connection_factory=extras.DictConnection).execute('delete from t')",
    "harmless": "cursor(cursor_factory=extras.RealDictCursor).execute(b'select %s', ['drop'])",
}


@pytest.mark.parametrize("name", STATEMENTS)
def test_an_import_leaves_the_rows_behind_psycopg2(run, postgres, name):
    script = "m.cursor().execute('truncate t; insert into t values (7)')\n"
    script += "print(tried(m.rows), m.rows())"
    module = POSTGRES.format(postgres, STATEMENTS[name]) + "begin()"
    outcome = "[(7,)]" if name == "harmless" else "StateError"
    assert run(TRIED + script, "", {"m": module}) == f"{outcome} [(7,)]\n"


@pytest.fixture
def redis():
    driver, server = pytest.importorskip("redis"), tool("redis-server")
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        command = [server, "--port", "0", "--save", "", "--unixsocket", path := f"{folder}/socket"]
        with serving(command, driver.Redis(unix_socket_path=path).ping, cwd=folder):
            yield path


REDIS = """
import asyncio, atexit, functools, redis, redis.asyncio
def db(kind=redis.Redis, **options): return kind(unix_socket_path={!r}, **options)
def f(): pass
"""
WATCHED = "with db().pipeline() as it: it.watch('count'), it.{}"
WRITES = {
    "flush": "db().flushdb()",
    "set": "db().set('count', 0)",
    "decoded": "db(decode_responses=True, protocol=3).delete('count')",
    "bytes": "db().execute_command(b'INCR', 'count')",
    "subcommand": "db().xgroup_create('s', __import__('uuid').uuid4().hex, mkstream=True)",
    "pipeline": "db().pipeline().get('a').set('count', 0).execute()",
    "watched": WATCHED.format("set('count', 0)"),
    "async": "asyncio.run(db(redis.asyncio.Redis).set('count', 0))",
    "async pipeline": "asyncio.run(db(redis.asyncio.Redis).pipeline().set('count', 0).execute())",
    "set-up": "@functools.cache\ndef f(): db().set('count', 0)\n",
}
READS = [
    "db().ping(), db().get('count'), db().config_get('port'), db().client_setname('a')",
    "db().pipeline().get('count').execute(), db().script_load('return 1')",
    WATCHED.format("get('count')"),
    "asyncio.run(db(redis.asyncio.Redis).get('count'))",
    "db().execute_command('ACL SETUSER default -command'), db().get('count')",
]
COUNT = "m.f(), m.db().set('count', 7)\nprint(tried(lambda: m.f()), m.db().get('count'))"


@pytest.mark.parametrize("name", WRITES)
def test_an_import_leaves_the_clients_keys_in_redis(run, redis, name):
    assert run(TRIED + COUNT, "", {"m": REDIS.format(redis) + WRITES[name]}) == "StateError b'7'\n"


@pytest.mark.parametrize("calls", READS)
def test_an_import_may_read_redis_and_its_task_may_write(run, redis, calls):
    module = REDIS.format(redis) + f"{calls}\ndef f(): db().incr('count')"
    assert run(TRIED + COUNT, "", {"m": module}) == "ran b'8'\n"


def test_a_module_that_is_each_workers_may_write_to_redis(run, redis):
    module = REDIS.format(redis) + "db().incr('count')"
    assert run(f"{TRIED}hopstep.per_worker('m')\n{COUNT}", "", {"m": module}) == "ran b'8'\n"


ROWS = "m.cursor().execute('truncate t; insert into t values (7)')\n"
ENDED = """import os, time
pid = tried(lambda: (m.f(), os.getpid())[1], max_calls=1)
while os.path.exists(f'/proc/{pid}'): time.sleep(0.01)
"""


HANDLER = """
import atexit, psycopg2
def cursor():
    (db := psycopg2.connect(host={!r}, user='postgres')).autocommit = True
    return db.cursor()
def rows(): return (it := cursor()).execute('table t') or it.fetchall()
cursor().execute('create table if not exists t (a int)')
NEW = []
def f(): {}
atexit.register(lambda: (NEW, cursor().execute({!r})))
"""


@pytest.mark.parametrize(
    ("task", "handler", "left"),
    [
        ("pass", "delete from t where a = 7", "(7,)"),
        ("pass", "update t set a = 0", "(7,)"),
        ("pass", "insert into t values (8)", "(7,) (8,)"),
        ("NEW.append(cursor()), rows()", "truncate t", "(7,)"),
        ("NEW.append(8)", "delete from t", "(7,)"),
        ("cursor().execute('insert into t values (8)')", "delete from t where a = 8", "(7,)"),
        ("NEW.append(8)", "update t set a = 8", "(8,)"),
    ],
)
def test_a_workers_exit_handler_changes_rows_only_for_its_tasks(run, postgres, task, handler, left):
    module = HANDLER.format(postgres, task, handler)
    script = f"{TRIED}hopstep.per_worker('m.atexit')\n{ROWS}{ENDED}print(*m.rows())"
    assert run(script, "", {"m": module}) == f"{left}\n"


def test_a_workers_exit_handler_leaves_the_clients_keys(run, redis):
    module = REDIS.format(redis) + "atexit.register(lambda: db().delete('count'))"
    script = f"{TRIED}m.db().set('count', 7)\n{ENDED}print(m.db().get('count'))"
    assert run(script, "", {"m": module}) == "b'7'\n"


@pytest.mark.parametrize(
    ("statement", "outcome"),
    [
        ("cursor().execute('drop view if exists v; create view v as select 1')", "StateError"),
        (r"""cursor().execute(r"select E'\''; delete from t; select 'a'")""", "StateError"),
        (r"""cursor().execute(r"select E'\'; delete from t', '\', '; delete from t'")""", "ran"),
        (
            "cursor().execute('create temp table t (a int)'), cursor().execute('delete from t')",
            "StateError",
        ),
        ("cursor().execute('create temp table t (a int); drop table t; truncate t')", "StateError"),
        ("cursor().execute('create temp table t (a int); truncate t; drop table t')", "ran"),
    ],
)
def test_an_import_is_refused_what_only_looks_harmless(run, postgres, statement, outcome):
    module = POSTGRES.format(postgres, statement) + "begin()"
    script = f"{TRIED}{ROWS}print(tried(lambda: m.rows() and None), *m.rows())"
    assert run(script, "", {"m": module}) == f"{outcome} (7,)\n"


THREADS = {
    "pool": "concurrent.futures.ThreadPoolExecutor().submit(reset).exception()",
    "earlier pool": "from pools import POOL\nPOOL.submit(reset).result()",
}
POOLS = "import concurrent.futures\nPOOL = concurrent.futures.ThreadPoolExecutor(1)\n"
POOLS += "POOL.submit(int).result()"


@pytest.mark.parametrize("name", THREADS)
def test_an_imports_other_thread_leaves_the_rows(run, postgres, name):
    module = POSTGRES.format(postgres, "") + "import concurrent.futures\nbegin()\n"
    module += f"def reset(): cursor().execute('delete from t')\n{THREADS[name]}"
    script = f"""import pools
{TRIED}{ROWS}def f():
    pools.POOL
    import m
print(tried(f), *m.rows())"""
    assert run(script, "", {"m": module, "pools": POOLS}) == "StateError (7,)\n"


def test_a_tasks_own_thread_may_write_during_a_late_import(run, postgres):
    late = "import sys\nfor it in getattr(sys, 'meeting', ()): it.wait()"
    script = f"""{TRIED}{ROWS}import late, sys, threading
def add():
    sys.meeting[0].wait()
    try: m.cursor().execute('insert into t values (8)')
    finally: sys.meeting[1].wait()
def f():
    sys.meeting = threading.Barrier(2), threading.Barrier(2)
    threading.Thread(target=add).start()
    import late
print(tried(f), *m.rows())"""
    modules = {"m": POSTGRES.format(postgres, "") + "begin()", "late": late}
    assert run(script, "", modules) == "ran (7,) (8,)\n"


@pytest.mark.parametrize(
    ("statement", "change"),
    [
        ("insert into t select 1 where not exists (table t)", "delete from t"),
        ("create or replace view w as select 1 a", "create or replace view w as select 7 a"),
    ],
    ids=["seed", "view"],
)
def test_an_imports_careful_statement_undoes_no_change_on_a_server(
    run, postgres, statement, change
):
    module = POSTGRES.format(postgres, f"cursor().execute({statement!r})") + "begin()\n"
    module += (
        f"def look(): return (it := cursor()).execute('table {'tw'['view' in change]}') or [*it]"
    )
    script = f"m.cursor().execute({change!r})\nbefore = m.look()\n"
    script += "tried(m.look), print(m.look() == before)"
    assert run(TRIED + script, "", {"m": module}) == "True\n"


SAVER = """
import atexit, psycopg2.pool
begin()
POOL, LAST = psycopg2.pool.SimpleConnectionPool(1, 1, host={!r}, user="postgres"), [0]
def sql(text): POOL.getconn("one").cursor().execute(text)
atexit.register(lambda: sql({!r}) or POOL.getconn("one").commit())
"""


@pytest.mark.parametrize(
    ("task", "handler", "left"),
    [
        ("insert into t values (8)", "select 1", "(7,) (8,)"),
        (
            "create temp table s as select 8; commit",
            "create temp table if not exists s (a int); insert into t table s",
            "(7,) (8,)",
        ),
        ("table t", "update t set a = 0", "(7,)"),
    ],
    ids=["a transaction", "a temporary table", "a read"],
)
def test_a_worker_runs_a_handler_if_its_connection_has_rows(run, postgres, task, handler, left):
    module = POSTGRES.format(postgres, "") + SAVER.format(postgres, handler)
    module += f"def f(): sql({task!r})"
    script = f"{TRIED}{ROWS}{ENDED}print(*m.rows())"
    assert run(script, "", {"m": module}) == f"{left}\n"


ASYNCPG = """
import asyncio, asyncpg
async def prepare():
    async with asyncpg.create_pool(host={!r}, user="postgres", min_size=1) as pool:
        await pool.execute({!r})
begin(), asyncio.run(prepare())
"""


@pytest.mark.parametrize(
    ("statement", "outcome"), [("delete from t", "StateError"), ("table t", "ran")]
)
def test_an_import_leaves_the_rows_through_asyncpg(run, postgres, statement, outcome):
    pytest.importorskip("asyncpg")
    module = POSTGRES.format(postgres, "") + ASYNCPG.format(postgres, statement)
    script = f"{TRIED}{ROWS}print(tried(lambda: m.rows() and None), *m.rows())"
    assert run(script, "", {"m": module}) == f"{outcome} (7,)\n"
