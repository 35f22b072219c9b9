"""A repeated import's statement on PostgreSQL is refused only if it would change something."""

import uuid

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


HEAD = MODULE[: MODULE.index('run("create table')]
CALLS = """
run("create or replace temp view mine as select 1")
run("create or replace function pg_temp.mine() returns int as 'select 1' language sql")
assert run("select current_setting('transaction_read_only') = 'off'") == [(True,)]
run('''create or replace function ensure() returns void language plpgsql as $$ begin
    create table if not exists kinds (name text primary key);
    insert into kinds values ('a') on conflict do nothing;
    {more}
end $$''')
run("select ensure()"), db.commit()
def f():
    try: return run("select name from kinds order by name")
    finally: db.commit()
"""
ADDS = "insert into kinds values ('b')"


@pytest.mark.parametrize(
    ("more", "change", "outcome"),
    [
        ("", ADDS, "True"),
        ("", "delete from kinds", "StateError"),
        ("delete from kinds where name <> 'a';", ADDS, "StateError"),
        ("truncate kinds;", ADDS, "StateError"),
    ],
    ids=["nothing", "seeds", "deletes", "truncates"],
)
@pytest.mark.parametrize(("driver", "autocommit"), [("psycopg", True), ("psycopg2", False)])
def test_a_call_runs_if_it_finds_its_work_done(
    run, postgres, driver, autocommit, more, change, outcome
):
    pytest.importorskip(driver)
    module = (HEAD + CALLS).format(driver=driver, host=postgres, autocommit=autocommit, more=more)
    script = f"m.run({change!r}), m.db.commit()\nbefore = m.f()\n"
    script += "got = tried(m.f)\nprint(got == before or got, m.f() == before)"
    table = f"kinds_{uuid.uuid4().hex}"  # The server is shared.
    module, script = (it.replace("kinds", table) for it in (module, script))
    assert run(TRIED + script, "", {"m": module}) == f"{outcome} True\n"


READS = """
run("create table if not exists sales (n int)"), db.commit()
run("create or replace function sold() returns int as 'select 1 from sales for share' language sql")
db.commit()
{}
def f(): return "ran"
"""


@pytest.mark.parametrize(
    "statement",
    [
        "select current_setting('TimeZone')",
        "create or replace function rate() returns int as 'select 1' language sql",
        "create or replace view other as select 1",
        "select sold()",
        "select pg_export_snapshot()",
    ],
)
def test_it_waits_for_no_unrelated_table(run, postgres, statement):
    module = (HEAD + READS).format(
        f"run({statement!r}), db.commit()", driver="psycopg2", host=postgres, autocommit=False
    )
    script = """
m.run("create table if not exists stock (n int); create or replace view report as table stock")
m.db.commit(), m.run("truncate stock")
print(tried(m.f))
"""
    assert run(TRIED + script, "", {"m": module}) == "ran\n"


def test_another_sessions_change_is_not_taken_for_its_own(run, postgres):
    statement = "select current_setting('TimeZone'), pg_advisory_xact_lock(7)"
    module = HEAD.format(driver="psycopg2", host=postgres, autocommit=True)
    module += f"run({statement!r})\ndef f(): return 'ran'"
    script = """import m, time
m.run("select pg_advisory_lock(7)")
ref = hopstep.remote(m.f).remote()
while not m.run("select 1 from pg_locks where not granted"): time.sleep(0.01)
m.run("create table made_meanwhile (n int)"), m.run("select pg_advisory_unlock(7)")
print(hopstep.get(ref))
"""
    assert run(script, "", {"m": module}) == "ran\n"
