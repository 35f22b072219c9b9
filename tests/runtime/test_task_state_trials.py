"""A repeated import's statement on PostgreSQL is refused only if it would change something."""

import pytest
import test_task_state_servers as servers
from test_task_state_effects import TRIED

postgres, run = servers.postgres, servers.run

MODULE = """
import {driver} as driver
db = driver.connect(host={host!r}, user="postgres")
db.autocommit = {autocommit}
def run(*args): return (it := db.cursor()).execute(*args) and None or it.description and [*it]
run("create table if not exists roles (name text primary key)")
run("insert into roles values (%s) on conflict do nothing", ["admin"])
run("create or replace function rate() returns int as 'select 1' language sql")
COUNT = run("select count(*), rate() from roles")
# The transaction can still write.
run("create temp table scratch (n int)"), db.commit()
def f():
    try: return run("select count(*), rate() from roles"), db.info.transaction_status
    finally: db.commit()
"""
CHANGES = {
    "none": "select 1",
    "a row": "delete from roles",
    "a function": "create or replace function rate() returns int as 'select 7' language sql",
}


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("autocommit", [False, True])
@pytest.mark.parametrize("driver", ["psycopg", "psycopg2"])
def test_it_runs_unless_the_client_has_changed_its_work(run, postgres, driver, autocommit, change):
    pytest.importorskip(driver)
    module = MODULE.format(driver=driver, host=postgres, autocommit=autocommit)
    script = f"m.run({CHANGES[change]!r}), m.db.commit()\nbefore = m.f()\n"
    script += "got = tried(m.f)\nprint(got == before or got, m.f() == before)"
    outcome = "True" if change == "none" else "StateError"
    assert run(TRIED + script, "", {"m": module}) == f"{outcome} True\n"
