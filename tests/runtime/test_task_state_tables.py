"""An import or a set-up that a worker repeats changes none of a database's rows."""

import pytest
from state_scripts import runner
from test_task_state_effects import HEAD, TRIED

from hopstep._files import statements

run = pytest.fixture(runner)

STOCK = """
import sqlite3
@functools.cache
def db():
    it = sqlite3.connect(PATH, isolation_level=None)
    it.execute('create table if not exists stock(item primary key, count)')
    it.execute('insert or ignore into stock values (1, 0)')
    it.execute({!r})
    return it
def count(): return db().execute('select count from stock').fetchone()[0]
"""
TRIGGER = "create trigger if not exists t after delete on stock begin\n{};\nend"


@pytest.mark.parametrize("at_import", ["db()", ""], ids=["import", "set-up"])
@pytest.mark.parametrize(
    ("statement", "outcome"),
    [
        ("insert or replace into stock values (1, 0)", "StateError"),
        ("/* new */ REPLACE INTO stock VALUES (1, 0)", "StateError"),
        ("insert into stock values (1, 0) on conflict do update set count = 0", "StateError"),
        ("update stock set count = 0", "StateError"),
        ("with zero as (select 0) update stock set count = (select * from zero)", "StateError"),
        ("update stock set count = 0 where count is null", "50"),
        ("insert into stock values (1, 0) on conflict do nothing", "50"),
        (TRIGGER.format("update stock set count = 0"), "50"),
    ],
)
def test_a_worker_does_not_overwrite_the_clients_row(run, at_import, statement, outcome):
    script = "m.db().execute('update stock set count = 50 where item = 1')\n"
    script += "print(tried(m.count), m.count())"
    module = HEAD + STOCK.format(statement) + at_import
    assert run(TRIED + script, "", {"m": module}) == f"{outcome} 50\n"


PER_WORKER = "hopstep.per_worker('m')\n"


@pytest.mark.parametrize(
    ("at_import", "remedy", "outcome"),
    [("db()", "", "StateError"), ("db()", PER_WORKER, "ran"), ("", "", "StateError")],
    ids=["import", "per_worker", "set-up"],
)
def test_a_worker_writes_the_same_row_again(run, at_import, remedy, outcome):
    module = HEAD + STOCK.format("insert or replace into stock values ('version', 3)") + at_import
    script = f"{remedy}m.db(), print(tried(m.count))"
    assert run(TRIED + script, "", {"m": module}) == f"{outcome}\n"


def test_an_unfenced_import_may_write_the_same_fraction_again(run):
    module = HEAD + STOCK.format("") + "db().execute('replace into stock values (1, ?)', [1 / 3])"
    assert run(TRIED + PER_WORKER + "print(tried(m.count))", "", {"m": module}) == f"{1 / 3}\n"


MODEL = """
from sqlalchemy import Column, Integer, MetaData, Table, create_engine
Table('t', tables := MetaData(), Column('a', Integer))
engine = create_engine('sqlite:///' + PATH)
"""
# SQLite stands for one, under another dialect's name.
SERVER = """
engine = create_engine('sqlite://', creator=lambda: __import__('_sqlite3').connect(PATH))
engine.dialect.name = 'server'
"""
SCRIPT = "sqlite3.connect(PATH).executescript('{} create table if not exists t (a); {}')"


@pytest.mark.parametrize(
    ("before", "module", "outcome"),
    [
        ("", SCRIPT.format("drop table if exists t;", ""), "StateError"),
        ("import m", SCRIPT.format("", "delete from t"), "StateError"),
        ("", f"try: {SCRIPT.format('', 'delete from t')}\nexcept Exception: pass", "StateError"),
        ("", SCRIPT.format("pragma journal_mode = wal;", ""), "ran"),
        ("", SCRIPT.format("drop table if exists old;", ""), "ran"),
        ("", SCRIPT.format("begin exclusive;", "delete from t where a < 0; commit"), "ran"),
        ("", MODEL + "tables.drop_all(engine), tables.create_all(engine)", "StateError"),
        ("", MODEL + SERVER + "tables.drop_all(engine), tables.create_all(engine)", "StateError"),
        ("", MODEL + SERVER + "tables.create_all(engine)", "ran"),
    ],
    ids=[
        "drop",
        "before hopstep",
        "caught",
        "create",
        "absent",
        "exclusive",
        "ORM",
        "server",
        "server's create",
    ],
)
def test_an_import_leaves_the_clients_table(run, before, module, outcome):
    script = "with m.sqlite3.connect(m.PATH) as db: db.execute('insert into t values (7)')\n"
    script += "print(tried(lambda: m.PATH and None), *db.execute('select a from t'))"
    modules = {"m": f"{HEAD}import sqlite3\n{module}"}
    assert run(TRIED + script, before, modules) == f"{outcome} (7,)\n"


@pytest.mark.parametrize(
    "text",
    [
        "SELECT 'delete from t; drop table t' -- update\nFROM t FOR UPDATE",
        'select merge, [update], `insert`, "delete" from rights',
        "set search_path to app; show server_version",
        "create function f() returns void as $$ delete from t; update t set a = 1; $$",
        "alter table t add column if not exists b int",
        "INSERT IGNORE INTO t VALUES (1)",
        "insert into t values (1) on duplicate key update id = id",
        'create temporary table "scratch" (a); insert into scratch values (1)',
    ],
)
def test_a_statement_is_known_to_be_harmless(text):
    assert not list(statements.doubtful(text))


@pytest.mark.parametrize(
    "text",
    [
        "call reset_all()",
        "do $$ begin delete from t; end $$",
        "drop schema app cascade",
        "alter table t drop column b",
        "create or replace table t (a int)",
        "with gone as (delete from t returning *) select * from gone",
        "insert into t values ('do nothing')",
        "select 1; truncate t",
    ],
)
def test_any_other_statement_is_not(text):
    assert list(statements.doubtful(text))


ATTACHES = """
import sqlite3
db = sqlite3.connect({}, isolation_level=None)
db.execute('attach ? as far', [PATH]), db.execute("attach ':memory:' as own")
db.execute('attach ? as mine', [f'{{PATH}}{{os.getpid()}}'])
for it in 'far.t', 'own.u', 'mine.v': db.execute(f'create table if not exists {{it}} (k)')
db.execute({!r})
"""


@pytest.mark.parametrize("main", ["''", "PATH + '.main'"])
@pytest.mark.parametrize(
    ("statement", "outcome"),
    [
        ("delete from far.t", "StateError"),
        ("update t set k = 0", "StateError"),
        ("delete from far.t where k < 0", "ran"),
        ("insert into u select * from far.t", "ran"),
        ("insert into mine.v values (1)", "ran"),
    ],
)
def test_an_import_leaves_the_rows_of_a_database_that_it_attaches(run, main, statement, outcome):
    script = "m.db.execute('insert into t values (7)')\n"
    script += "print(tried(lambda: m.PATH and None), *m.db.execute('select k from t'))"
    module = HEAD + ATTACHES.format(main, statement)
    assert run(TRIED + script, "", {"m": module}) == f"{outcome} (7,)\n"


# Such a release's account of the client's files has six fields.
OLDER = """
import marshal
from hopstep._files import client
client.describe = lambda new=client.describe: marshal.dumps(marshal.loads(new())[:6])
"""


@pytest.mark.parametrize(
    ("release", "outcome"), [(OLDER, "ran"), ("", "StateError")], ids=["earlier", "this"]
)
def test_the_import_of_an_earlier_releases_job_runs_its_statements(run, release, outcome):
    module = f"{HEAD}import sqlite3\n{SCRIPT.format('', 'insert into t values (1)')}"
    script = TRIED + release + "print(tried(lambda: m.PATH and None))"
    assert run(script, "", {"m": module}) == f"{outcome}\n"


SEEDED = """
import sqlite3
def run(text):
    with sqlite3.connect(PATH) as db: return db.execute(text).fetchall()
def rows(): return run('select * from t'), run('pragma user_version')
run('create table if not exists t (a {})')
db = sqlite3.connect(PATH)
{}
"""
WAYS = {"autocommit": "db.executescript({!r})", "transaction": "db.execute({!r}), db.commit()"}
IGNORE = "insert or ignore into t values (1)"
# The table's key, the import's statement, and the client's.
SEEDS = {
    "no key": ("", IGNORE, "select 1"),
    "deleted": ("unique", IGNORE, "delete from t"),
    "renamed": (
        "unique",
        "insert into t values (1) on conflict do nothing",
        "update t set a = 2",
    ),
}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize("name", SEEDS)
def test_a_seed_that_would_change_the_clients_database_raises(run, name, way):
    key, seed, change = SEEDS[name]
    script = f"m.run({change!r})\nbefore = m.rows()\nprint(tried(m.rows), m.rows() == before)"
    module = HEAD + SEEDED.format(key, WAYS[way].format(seed))
    assert run(TRIED + script, "", {"m": module}) == "StateError True\n"


@pytest.mark.parametrize(
    "change",
    ["", "os.rename(m.PATH, m.PATH + '~')", OLDER.replace("6", "7") + "m.run('delete from t')"],
    ids=["unchanged", "another file", "an earlier release's job"],
)
@pytest.mark.parametrize("way", WAYS)
def test_any_other_seed_runs(run, way, change):
    seeds = "\n".join(WAYS[way].format(it[1]) for it in SEEDS.values())
    script = f"{change}\nprint(tried(m.rows) != 'StateError')\nm.run('delete from t')"
    assert run(TRIED + script, "", {"m": HEAD + SEEDED.format("unique", seeds)}) == "True\n"


SHOP = """
import sqlite3
db = sqlite3.{}(PATH)
db.create_function('expired', 1, lambda it: it < 0)
db.executescript('''
create table if not exists t (a primary key); create table if not exists u (a references t (a)); {}
''')
"""


@pytest.mark.parametrize(
    ("maker", "statement", "outcome"),
    [
        ("connect", "delete from t", "StateError"),
        ("connect", "delete from t where expired(a)", "ran"),
        ("Connection", "delete from t", "StateError"),
    ],
)
def test_an_import_leaves_a_row_that_a_foreign_key_names(run, maker, statement, outcome):
    script = "m.db.executescript('insert into t values (7); insert into u values (7)')\n"
    script += "print(tried(lambda: m.PATH and None), *m.db.execute('select a from t'))"
    module = HEAD + SHOP.format(maker, statement)
    assert run(TRIED + script, "", {"m": module}) == f"{outcome} (7,)\n"


def test_a_seed_with_a_computed_float_runs(run):
    seed = "db.isolation_level = None\ndb.execute('insert or ignore into t values (?)', [1 / 3])"
    module = HEAD + SEEDED.format("unique", seed)
    assert run(TRIED + "print(tried(m.rows) == m.rows())", "", {"m": module}) == "True\n"


@pytest.mark.parametrize(("remedy", "outcome"), [("", "StateError"), (PER_WORKER, "ran")])
def test_an_import_adds_a_row_for_each_process_only_if_it_is_meant_to(run, remedy, outcome):
    seed = "db.execute('insert or ignore into t values (?)', [os.urandom(9).hex()]), db.commit()"
    module, script = HEAD + SEEDED.format("unique", seed), "print(tried(lambda: m.PATH and None))"
    assert run(TRIED + remedy + script, "", {"m": module}) == f"{outcome}\n"
