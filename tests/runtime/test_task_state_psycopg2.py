"""psycopg2 keeps its settings and its errors' fields in native objects."""

import pytest
import test_task_state_servers as servers
from test_task_state_effects import TRIED

import hopstep

postgres, run = servers.postgres, servers.run

ADDS = """
import psycopg2
db = psycopg2.connect(host={!r}, user='postgres')
def execute(text): return (it := db.cursor()).execute(text) or it
def add(): execute('insert into u values (1)')
def is_read_only(): return execute('show transaction_read_only').fetchall()
"""
NEW_TABLE = "m.execute('drop table if exists u; create table u (a int unique)'), m.db.commit()\n"
# The client's session differs, which is refused unless the program allows it.
APART = "import hopstep, m; hopstep.per_worker('m.db')\n"


@pytest.mark.parametrize(
    ("change", "outcome"),
    [
        ("autocommit = True", "ran (1,)"),
        ("set_session(autocommit=True)", "StateError"),
        ("set_isolation_level(0)", "StateError"),
    ],
)
def test_a_connection_has_the_clients_autocommit_or_raises(run, postgres, change, outcome):
    script = f"{NEW_TABLE}m.db.{change}\nprint(tried(m.add), *m.execute('select a from u'))"
    assert run(TRIED + script, "", {"m": ADDS.format(postgres)}) == f"{outcome}\n"


def test_a_task_reads_though_the_imports_transaction_is_open(run, postgres):
    script = "m.db.commit(), m.db.set_session(autocommit=True), print(tried(m.is_read_only))"
    module = ADDS.format(postgres) + "execute('select 1')"
    assert run(TRIED + script, "", {"m": module}) == "StateError\n"
    assert run(APART + TRIED + script, "", {"m": module}) == "[('off',)]\n"


def test_a_connection_keeps_an_autocommit_from_after_a_launch(run, postgres):
    script = f"{NEW_TABLE}f = lambda adds: adds and m.add()\ncall(f, False)\n"
    script += "m.db.autocommit = True; call(f, True)\n"
    script += "print(*m.execute('select a from u'))"
    assert run(TRIED + script, "", {"m": ADDS.format(postgres)}) == "(1,)\n"


def test_no_task_writes_on_a_connection_that_the_client_has_made_read_only(run, postgres):
    script = f"{NEW_TABLE}m.db.set_session(readonly=True)\n"
    script += "print(tried(lambda: (m.add(), m.db.commit())), *m.execute('select a from u'))"
    assert run(TRIED + script, "", {"m": ADDS.format(postgres)}) == "StateError\n"


@pytest.mark.parametrize(
    ("call", "outcome"),
    [
        ("copy_from(io.StringIO('1'), 't')", "StateError"),
        ("copy_from(file=io.StringIO('1'), table='t')", "StateError"),
        ("execute(query='truncate t')", "StateError"),
        ("copy_expert(file=io.StringIO('1'), sql='copy t from stdin')", "StateError"),
        ("copy_expert('copy (delete from t returning a) to stdout', io.StringIO())", "StateError"),
        ("copy_expert('copy (select a from t) to stdout with csv', io.StringIO())", "[(7,)]"),
        ("execute('prepare p as delete from t')", "[(7,)]"),
        ("execute('prepare p as delete from t; execute p')", "StateError"),
        *[
            (f"execute('create {it} (a int)'), it.copy_from(io.StringIO('1'), 'o')", "[(7,)]")
            for it in ("temp table o", "local temp table o", "table pg_temp.o")
        ],
    ],
)
def test_an_import_is_refused_only_if_it_would_change_rows(run, postgres, call, outcome):
    module = "import io" + servers.POSTGRES.format(postgres, f"(it := cursor()).{call}") + "begin()"
    script = "m.cursor().execute('truncate t; insert into t values (7)')\n"
    script += "print(tried(m.rows), m.rows())"
    assert run(TRIED + script, "", {"m": module}) == f"{outcome} [(7,)]\n"


def test_an_imports_call_of_a_servers_function_leaves_the_rows(run, postgres):
    define = "create or replace function reset() returns void as $$delete from t$$ language sql"
    module = servers.POSTGRES.format(postgres, f"cursor().execute({define!r})")
    module += "begin(), cursor().callproc('reset')"
    script = "m.cursor().execute('insert into t values (7)'), tried(m.rows), print(m.rows())"
    assert run(TRIED + script, "", {"m": module}) == "[(7,)]\n"


@pytest.mark.parametrize("task", ["m.add", "lambda: call(m.add)"])
def test_an_error_keeps_its_code(run, postgres, task):
    script = f"{NEW_TABLE}m.add(), m.db.commit()\ntry: call({task})\n"
    script += "except m.psycopg2.Error as it: print(it.pgcode, it.cause.pgcode)"
    assert run(TRIED + script, "", {"m": ADDS.format(postgres)}) == "23505 23505\n"


def test_an_error_with_its_own_state_keeps_its_class(run):
    pytest.importorskip("psycopg2")
    module = """import psycopg2
class Refused(psycopg2.Error):
    def __reduce__(self): return Refused, (), {'order': 7}
    def __setstate__(self, state): self.order = state['order']
def f(): raise Refused"""
    script = "import m\ntry: call(m.f)\nexcept m.Refused as it: print(it.order)"
    assert run(script, "", {"m": module}) == "7\n"


MORE = """
import psycopg2.pool, sqlalchemy
POOL = psycopg2.pool.SimpleConnectionPool(1, 2, db.dsn)
ENGINE = sqlalchemy.create_engine('postgresql+psycopg2://', creator=lambda: psycopg2.connect(DSN))
DSN = db.dsn
def use(level):
    with ENGINE.connect().execution_options(isolation_level=level) as it:
        return it.exec_driver_sql('select 1').scalar()
def look():
    POOL.putconn(pooled := POOL.getconn())
    return db.autocommit, pooled.autocommit, use('SERIALIZABLE')
"""


@pytest.mark.parametrize(
    "use",
    [
        "m.execute('select 1')",
        "m.db.close()",
        "m.use('AUTOCOMMIT')",
        "m.db.set_isolation_level(0), m.execute('analyze pg_am'), m.db.set_isolation_level(None)",
        "m.POOL.getconn().set_session(autocommit=True)",
    ],
)
def test_the_clients_other_use_leaves_a_workers_connections_alone(run, postgres, use):
    said = run(f"{TRIED}{use}, print(*call(m.look))", "", {"m": ADDS.format(postgres) + MORE})
    assert said == "False False 1\n"


def test_a_late_import_leaves_a_tasks_own_transaction_open(run, postgres):
    script = f"""{NEW_TABLE}import late
late.RATE = 2
def f():
    m.db.set_session(isolation_level='SERIALIZABLE'), m.add()
    import late
    late.db.rollback()
    return late.RATE, m.db.isolation_level
print(*call(f), *m.execute('select a from u'))"""
    modules = {"m": ADDS.format(postgres), "late": "from m import db\nRATE = 1"}
    assert run(TRIED + script, "", modules) == "2 3\n"


def test_a_cached_connection_is_still_the_workers_own(run, postgres):
    module = "import functools\n@functools.cache\ndef own():\n"
    module += "    (it := psycopg2.connect(db.dsn)).set_session(autocommit=True)\n    return it"
    script = "f = lambda: m.own().autocommit\nprint(call(f), f(), call(f))"
    assert run(TRIED + script, "", {"m": ADDS.format(postgres) + module}) == "True True True\n"


ROWS = """
import psycopg2
def connect(): return psycopg2.connect(host={!r}, user='postgres')
def apart(text):
    with connect() as db: (it := db.cursor()).execute(text)
    return it
apart('create table if not exists {} (a int unique)')
"""


def test_a_seed_that_the_client_rolls_back_stays_out(run, postgres):
    module = ROWS.format(postgres, "seeds") + "db = connect()\ndef f(): return db.autocommit\n"
    module += "db.cursor().execute('insert into seeds values (9) on conflict do nothing')"
    script = """import m
m.db.rollback(), m.db.set_session(autocommit=True)
tried(m.f), print(m.apart('table seeds').fetchall())"""
    assert run(TRIED + script, "", {"m": module}) == "[]\n"


def test_a_late_import_leaves_a_cursors_transaction_open(run, postgres):
    script = """import m, late
def f():
    m.cursor.connection.set_session(isolation_level='SERIALIZABLE')
    m.cursor.execute('insert into orders values (2)')
    import late
    m.cursor.connection.rollback()
call(f), print(m.apart('table orders').fetchall())"""
    module = ROWS.format(postgres, "orders") + "cursor = connect().cursor()"
    assert run(script, "", {"m": module, "late": "import m\ndb = m.cursor.connection"}) == "[]\n"


def test_a_late_import_has_the_session_that_it_had_in_the_client(run, postgres):
    late = """from m import db
def load():
    with db.cursor('rates') as it: return it.execute('select 4') or it.fetchone()[0]
RATE = load()
db.commit()"""
    script = """import m, late
m.db.set_session(autocommit=True)
def f():
    m.execute('select 1')
    try: import late
    except m.psycopg2.ProgrammingError: return 'failed'
    return late.RATE
print(call(f))"""
    assert run(APART + script, "", {"m": ADDS.format(postgres), "late": late}) == "4\n"


def test_a_row_that_a_second_import_rolls_back_stays_out(run, postgres):
    second = """import m
m.execute('insert into u values (9) on conflict do nothing'), m.db.rollback()
RATE = 4"""
    script = f"""{NEW_TABLE}import second
m.db.set_session(autocommit=True), hopstep.per_worker('second')
call(lambda: (m.execute('select 1').rowcount, second.RATE))
print(m.execute('table u').fetchall())"""
    assert run(APART + script, "", {"m": ADDS.format(postgres), "second": second}) == "[]\n"


def test_a_late_import_leaves_the_clients_autocommit(run, postgres):
    script = f"""import late
{NEW_TABLE}m.db.autocommit = True
def f():
    m.add()
    import late
    m.execute('insert into u values (2)')
call(f), print(*m.execute('select a from u order by 1'))"""
    late = "from m import db\ndb.autocommit = True\ndb.cursor().execute('analyze pg_am')\n"
    modules = {"m": ADDS.format(postgres), "late": late + "db.autocommit = False"}
    assert run(TRIED + script, "", modules) == "(1,) (2,)\n"


def test_a_launch_in_the_clients_transaction_loses_no_row(run, postgres):
    script = f"""{NEW_TABLE}m.db.set_session(autocommit=False)
with m.db: m.execute('insert into u values (2)'), call(m.add)
print(*m.execute('select a from u order by 1'))"""
    module = ADDS.format(postgres) + "db.set_session(autocommit=True)"
    assert run(APART + script, "", {"m": module}) == "(1,) (2,)\n"


def test_a_closed_connections_autocommit_commits_no_row(run, postgres):
    module = """db = connect()
def dry_run():
    it = connect() if db.closed else db
    it.cursor().execute('insert into dry values (1)'), it.rollback()"""
    script = "import m\nm.db.set_session(autocommit=True), m.db.close()\n"
    script += "call(m.dry_run), print(m.apart('table dry').fetchall())"
    assert run(script, "", {"m": ROWS.format(postgres, "dry") + module}) == "[]\n"


def test_a_set_up_has_the_session_that_it_had_in_the_client(run, postgres):
    module = """import functools
@functools.cache
def zone():
    execute("set local timezone = 'Etc/GMT+3'")
    return execute('show timezone').fetchone()[0], db.commit()"""
    script = "m.zone(), m.db.set_session(autocommit=True), print(call(lambda: m.zone()[0]))"
    assert run(APART + script, "", {"m": ADDS.format(postgres) + module}) == "Etc/GMT+3\n"


def test_a_set_up_makes_its_table_before_it_turns_read_only(run, postgres):
    module = """import functools
@functools.cache
def begin():
    execute('create table if not exists z (a int)'), db.commit(), db.set_session(readonly=True)
def f():
    try: return begin() or 'ran'
    except psycopg2.errors.ReadOnlySqlTransaction: return 'failed'"""
    script = "m.begin(), print(call(m.f))"
    assert run(APART + script, "", {"m": ADDS.format(postgres) + module}) == "ran\n"


def test_a_lazy_connection_loses_no_row_in_silence(run, postgres):
    module = ROWS.format(postgres, "lazy") + "_own = None\ndef get():\n"
    module += "    global _own\n    if _own is None: _own = connect()\n    return _own"
    script = """import hopstep, m
m.get().set_session(autocommit=True)
try: call(lambda: m.get().cursor().execute('insert into lazy values (2)'))
except hopstep.exceptions.StateError: print('refused')
else: print(m.apart('table lazy').fetchall())"""
    assert run(script, "", {"m": module}) == "refused\n"


def test_a_subclass_of_its_error_with_two_arguments_is_matched(cluster):
    psycopg2 = pytest.importorskip("psycopg2")

    class OverdrawnError(psycopg2.DatabaseError):
        def __init__(self, account, cents):
            super().__init__(f"{account} lacks {cents}")
            self.cents = cents

    def pay():
        raise OverdrawnError("A-1", 5)

    with pytest.raises(OverdrawnError, match="A-1 lacks 5") as raised:
        hopstep.get(hopstep.remote(pay).remote())
    assert raised.value.cents == 5


def test_a_subclass_with_its_own_arguments_is_itself_and_a_task_error(cluster):
    psycopg2 = pytest.importorskip("psycopg2")

    class Taken(psycopg2.IntegrityError):
        def __init__(self, table, key):
            super().__init__(f"{table} has {key}")
            self.key = key

    def book():
        raise Taken("seats", 3)

    with pytest.raises(Taken) as caught:
        hopstep.get(hopstep.remote(book).remote())
    assert isinstance(caught.value, hopstep.exceptions.TaskError) and caught.value.key == 3
