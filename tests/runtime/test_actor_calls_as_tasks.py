"""An actor's call brings word of the client's files and set-ups, and its threads work for it."""

import pytest

from support import run_script

HEAD = """
    import concurrent.futures, os, pathlib, sys, threading, hopstep
    HERE = pathlib.Path(__file__).parent
    def said(ref):
        try:
            return hopstep.get(ref)
        except hopstep.exceptions.StateError:
            return "StateError"
"""
LEDGER = """
    import pathlib
    _file = open(pathlib.Path(__file__).with_name("rows"), "w")
    def add(row):
        print(row, file=_file, flush=True)
"""
CLERK = """
    @hopstep.remote(max_restarts=1, max_task_retries=-1)
    class Clerk:
        def add(self, row, padding=b""):
            import ledger
            ledger.add(row)
        def crash(self):
            hopstep.current().attempt > 1 or os._exit(1)
    clerk = Clerk.remote()
    hopstep.get(clerk.__ray_ready__.remote())
    import ledger
    ledger.add("client")
"""
CALLS = {
    "plain": "hopstep.get(clerk.add.remote('actor'))",
    "large": "hopstep.get(clerk.add.remote('actor', bytes(3 << 20)))",
    "by a task": "said(hopstep.remote(lambda: said(clerk.add.remote('actor'))).remote())",
    "after a restart": "hopstep.get([clerk.crash.remote(), clerk.add.remote('actor')])",
}


@pytest.fixture
def run(shared_cluster, write_script):
    return lambda text: run_script(write_script(HEAD + text), cluster=shared_cluster).stdout


@pytest.mark.parametrize("call", CALLS)
def test_an_import_keeps_rows_from_after_the_actor_was_made(run, write_script, call):
    write_script(LEDGER, "ledger.py")
    text = f"{CLERK}    {CALLS[call]}\n    print(*(HERE / 'rows').read_text().split())"
    assert run(text) == "client actor\n"


STORE = """
    import functools, os, pathlib, sqlite3
    PATH = pathlib.Path(__file__).with_name("rows.db")
    def connect():
        made = sqlite3.connect(PATH, isolation_level=None)
        made.executescript("{sql}")
        return made
    _db = None
    def by_flag():
        global _db
        if _db is None:
            _db = connect()
        return _db
    @functools.cache
    def by_cache():
        return connect()
    def add(row):
        {db}().execute("insert into t values (?)", [row])
    class Clerk:
        def add(self, row):
            add(row)
"""
DROPS, KEEPS = "drop table if exists t; create table t(row)", "create table if not exists t(row)"


@pytest.mark.parametrize("db", ["by_flag", "by_cache"])
@pytest.mark.parametrize(
    ("sql", "right"), [(DROPS, "StateError client\n"), (KEEPS, "None client actor\n")]
)
def test_a_set_up_keeps_rows_from_after_the_actor_was_made(run, write_script, db, sql, right):
    write_script(STORE.format(sql=sql, db=db), "m.py")
    text = f"""
    import m
    clerk = hopstep.remote(m.Clerk).remote()
    hopstep.get(clerk.__ray_ready__.remote())
    m.add("client")
    print(said(clerk.add.remote("actor")), *(it for it, in m.{db}().execute("select * from t")))
    """
    assert run(text) == right


@pytest.mark.parametrize("define", ["def", "async def"])
def test_a_calls_threads_have_its_labels(run, define):
    text = f"""
    @hopstep.remote
    def leg():
        return hopstep.current().labels
    @hopstep.remote
    class Desk:
        def __init__(self):
            self.pool = concurrent.futures.ThreadPoolExecutor(1)
        {define} route(self):
            return self.pool.submit(lambda: hopstep.get(leg.remote())).result()
    desk = Desk.remote()
    for order in "ab":
        print(hopstep.get(desk.route.options(labels={{"order": order}}).remote()))
    """
    assert run(text) == "{'order': 'a'}\n{'order': 'b'}\n"


TARIFF = """
    import decimal
    class Tariff:
        RATE, uses = 0, []
        def price(self):
            self.uses.append(1)
            return f"{self.RATE}/{len(self.uses)}"
    @hopstep.remote
    class Desk:
        def price(self, tariff):
            return tariff.price()
    desk, old = Desk.remote(), hopstep.put(Tariff())
    made = hopstep.remote(lambda: Tariff()).remote()
"""


@pytest.mark.parametrize(
    ("kind", "given"),
    [
        ("decimal.Decimal", "Tariff()"),
        ("int", "hopstep.put(Tariff())"),
        ("int", "old"),
        ("int", "made"),
    ],
)
def test_a_call_has_the_clients_latest_class_settings(run, kind, given):
    text = f"""{TARIFF}
    for Tariff.RATE in map({kind}, "121"):
        print(said(desk.price.remote({given})), end=" ")
    """
    assert run(text) == "1/1 2/2 1/3 "


def test_a_callers_code_shares_the_actors_own_globals(run):
    text = """
    STOCK, RATE, FEE = {"seats": 10}, None, 1
    class Take:
        def __call__(self):
            STOCK["seats"] -= 1
    @hopstep.remote
    class Desk:
        def __init__(self):
            global RATE
            RATE = 7 * FEE
        def run(self, function):
            return function(), STOCK["seats"]
    desk = Desk.remote()
    FEE = 2
    for function in Take(), Take(), lambda: (RATE, FEE):
        print(*said(desk.run.remote(function)))
    """
    assert run(text) == "None 9\nNone 8\n(7, 2) 8\n"
