"""psycopg 3 has more ways to send a statement than `execute`."""

import sys

import pytest
import test_task_state_servers as servers
from test_task_state_effects import TRIED

pytest.importorskip("psycopg")

postgres, run = servers.postgres, servers.run

MODULE = """
import asyncio, inspect, psycopg
DSN = 'host={} user=postgres'
def connect(): return psycopg.connect(DSN, autocommit=True)
def rows(): return connect().execute('table t').fetchall()
def plainly(it):
    {}
async def awaiting(it):
    {}
async def main():
    async with await psycopg.AsyncConnection.connect(DSN) as db: await awaiting(db.cursor())
connect().execute('create table if not exists t (a int)')
plainly(connect().cursor()), asyncio.run(main())
"""
# A value that has only a binary form.
ZERO = """
import psycopg
class Zero: pass
class Dumper(psycopg.adapt.Dumper):
    format, oid = psycopg.pq.Format.BINARY, 23
    def dump(self, _): return bytes(4)
psycopg.adapters.register_dumper(Zero, Dumper)
"""
LOAD = "with it.copy({}) as to: to.write_row((1,))"
LOAD_LATER = "async with it.copy({}) as to: await to.write_row((1,))"
REFUSED = {
    "copy": (LOAD.format("'copy t from stdin'"), "pass"),
    "keyword": (LOAD.format("statement='copy t from stdin'"), "pass"),
    "stream": ("[*it.stream('delete from t returning a')]", "pass"),
    "async execute": ("pass", "await it.connection.execute('truncate t')"),
    "async executemany": ("pass", "await it.executemany('insert into t values (%s)', [(1,)])"),
    "async copy": ("pass", LOAD_LATER.format("'copy t from stdin'")),
    "async stream": ("pass", "[row async for row in it.stream('delete from t returning a')]"),
    "not made": (
        "pass",
        "try: await it.execute('create table t (a int)')\n"
        "    except psycopg.Error: await it.connection.rollback(), await it.execute('truncate t')",
    ),
}
HARMLESS = {
    "streams": ("[*it.stream('table t')]", "[row async for row in it.stream('table t')]"),
    "copies": (
        "with it.copy('copy t to stdout') as out: [*out]",
        "async with it.copy('copy t to stdout') as out: [row async for row in out]",
    ),
    "temporary": (
        "it.execute('create temp table o (a int)')\n    " + LOAD.format("'copy o(a) from stdin'"),
        "await it.execute('create temp table p (a int)')\n    "
        + LOAD_LATER.format("'copy p from stdin'"),
    ),
    "awaited": ("pass", "assert inspect.iscoroutinefunction(it.execute)"),
}


@pytest.mark.parametrize("name", [*REFUSED, *HARMLESS])
def test_an_import_leaves_the_rows_behind_psycopg(run, postgres, name):
    script = "m.connect().execute('truncate t; insert into t values (7)')\n"
    script += "print(tried(m.rows), m.rows())"
    module = MODULE.format(postgres, *(REFUSED | HARMLESS)[name])
    outcome = "StateError" if name in REFUSED else "[(7,)]"
    assert run(TRIED + script, "", {"m": module}) == f"{outcome} [(7,)]\n"


@pytest.mark.skipif(sys.version_info < (3, 14), reason="template strings are new in 3.14")
@pytest.mark.parametrize(
    ("statement", "outcome"),
    [
        ("delete from t where a > {0}", "StateError"),
        ("delete from t where a > {Zero():b}", "StateError"),
        ("select {Zero():b}", "[(7,)]"),
        ('{psycopg.sql.SQL("truncate"):q} {"t":i}', "StateError"),
        ('select {"; drop table t"}, {1:b} from {"t":i}', "[(7,)]"),
        ('create table if not exists {"u":i} (a int default {1:l})', "[(7,)]"),
    ],
)
def test_an_imports_template_string_leaves_the_rows(run, postgres, statement, outcome):
    script = "m.connect().execute('truncate t; insert into t values (7)')\n"
    script += "print(tried(m.rows), m.rows())"
    module = ZERO + MODULE.format(postgres, f"it.execute(t'{statement}')", "pass")
    assert run(TRIED + script, "", {"m": module}) == f"{outcome} [(7,)]\n"


def test_a_task_writes_by_copy_and_by_awaiting(run, postgres):
    load = "'copy t from stdin'"
    module = MODULE.format(postgres, LOAD.format(load), LOAD_LATER.format(load))
    module = module.replace("\nplainly(", "\ndef f(): plainly(")
    script = "import m\nm.connect().execute('truncate t'), call(m.f), print(m.rows())"
    assert run(script, "", {"m": module}) == "[(1,), (1,)]\n"
