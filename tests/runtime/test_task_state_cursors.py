"""A task may name only an import's cursor, though its connection decides what is committed."""

import pytest
from state_scripts import runner

from known_issues.open_bugs import expect, known

run = pytest.fixture(runner)

UNNAMED = known("a connection's settings do not travel by its cursor")


@pytest.mark.parametrize("name", ["db", pytest.param("cursor", marks=UNNAMED)])
def test_a_cursor_has_its_connections_autocommit(run, tmp_path, name):
    module = f"""import sqlite3
def connect(): return sqlite3.connect({str(tmp_path / "rows.db")!r})
db = connect()
cursor = db.cursor()
cursor.execute('create table if not exists t (a)')
def add(): {name}.execute('insert into t values (1)')"""
    script = "import m\nm.db.isolation_level = None\ncall(m.add)\n"
    script += "print(m.connect().execute('select a from t').fetchall())"
    expect(run(script, "", {"m": module}), "[(1,)]\n")
