"""A task may name only an import's cursor, though its connection decides what is committed."""

import pytest
from state_scripts import runner
from test_task_state_effects import TRIED

run = pytest.fixture(runner)


@pytest.mark.parametrize(("name", "outcome"), [("db", "ran [(1,)]"), ("cursor", "StateError []")])
def test_a_cursor_has_its_connections_autocommit_or_raises(run, tmp_path, name, outcome):
    module = f"""import sqlite3
def connect(): return sqlite3.connect({str(tmp_path / "rows.db")!r})
db = connect()
cursor = db.cursor()
cursor.execute('create table if not exists t (a)')
def add(): {name}.execute('insert into t values (1)')"""
    script = "m.db.isolation_level = None\n"
    script += "print(tried(m.add), m.connect().execute('select a from t').fetchall())"
    assert run(TRIED + script, "", {"m": module}) == f"{outcome}\n"
