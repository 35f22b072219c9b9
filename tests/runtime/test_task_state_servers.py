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

from known_issues.open_bugs import expect, known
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


UNCHECKED = known("of a store with no SQL, only Redis' flushes are checked")


@pytest.mark.parametrize("call", ["flushdb()", pytest.param("set('count', 0)", marks=UNCHECKED)])
def test_an_import_leaves_the_clients_keys_in_redis(run, redis, call):
    module = f"import redis\ndef db(): return redis.Redis(unix_socket_path={redis!r})\ndb().{call}"
    script = "m.db().set('count', 7)\ntried(lambda: m.db and None)\nprint(m.db().get('count'))"
    expect(run(TRIED + script, "", {"m": module}), "b'7'\n")
