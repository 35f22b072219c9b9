"""A copy reads one true version of a file, and reaches PostgreSQL once it is allowed to."""

import contextlib
import importlib.util
import itertools
import socket
import sqlite3
import threading

import pytest
from copied import call, only_copy
from debugging import result

import hopstep
from hopstep.debug import TaskFinished
from support import PATIENCE, eventually, run_script
from traces import until


@pytest.fixture
def copy_of(s, tmp_path):
    marks = itertools.count()

    def make(function, *args):
        s.catch("only_copy", returns=True, copy=True)
        result(only_copy.remote(tmp_path / f"mark {next(marks)}", function, *args))
        return s.wait(PATIENCE)

    return make


def go_on(s, stop):
    stop.resume()
    return s.wait(PATIENCE)


def ending(s, count=1):
    def find():
        return [it.detail for it in s.events() if it.kind == "run_ended"][count - 1 :]

    return eventually(find, PATIENCE)[0].partition(";")[0].removeprefix("the copy of only_copy ")


@contextlib.contextmanager
def again_and_again(work):
    has_ended = threading.Event()

    def repeat():
        while not has_ended.is_set():
            work(has_ended)

    (thread := threading.Thread(target=repeat)).start()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()


def make_bank(path, mode):
    with contextlib.closing(sqlite3.connect(path)) as db:
        db.executescript(f"""
            pragma journal_mode = {mode};
            create table cash as select 1000000 as amount;
            create table history as with recursive n(i) as
                (select 1 union all select i + 1 from n where i < 8000)
                select zeroblob(4000) from n;
            create table loans as select 0 as amount;
        """)


def audit(path):
    query = "select cash.amount + loans.amount from cash, loans"
    return sqlite3.connect(path).execute(query).fetchone()[0]


LEND = "begin; update cash set amount = amount - 1; update loans set amount = amount + 1; commit;"


def test_a_writer_that_empties_its_log_tears_no_copy(s, copy_of, tmp_path):
    make_bank(path := tmp_path / "bank", "wal")

    def lend(has_ended):
        with contextlib.closing(sqlite3.connect(path, timeout=PATIENCE)) as db:
            db.executescript(f"pragma synchronous = off; {LEND} pragma wal_checkpoint(truncate)")
        has_ended.wait(0.003)

    with again_and_again(lend):
        for count in 1, 2, 3:
            copy_of(audit, path).resume()
            assert ending(s, count) == "returned 1000000"


def test_it_stops_before_a_lock_that_would_hold_writers_up(s, copy_of, tmp_path):
    make_bank(path := tmp_path / "bank", "delete")
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as db:
        db.execute("begin exclusive")
        stop = go_on(s, copy_of(audit, path))
        assert stop.detail.startswith(f"lock {path}")
    with pytest.raises(TaskFinished, match="returned 1000000"):
        stop.allow(PATIENCE)


def test_a_reader_sees_what_the_copy_writes_later(s, copy_of, log):
    def work():
        with open(log, buffering=1) as reader:
            first = reader.buffer.raw.read(4)
            with log.open("a") as writer:
                writer.write("new")
            return first, reader.read()

    log.write_text("old old ")
    copy_of(work).resume()
    assert ending(s) == "returned (b'old ', 'old new')"


@pytest.mark.parametrize("rotation", ["renamed", "emptied"])
def test_a_ledger_that_production_rotates_is_whole_or_unreadable(s, copy_of, log, gate, rotation):
    def work():
        with log.open("a") as ledger:
            ledger.write("own\n")
        print("appended")
        until(gate.exists)
        try:
            return sorted(set(rows := log.read_text().splitlines())), len(rows)
        except OSError as error:
            return error.strerror

    log.write_text("old\n" * 300_000)
    copy_of(work).resume()
    eventually(lambda: "appended" in [it.detail for it in s.events()], PATIENCE)
    if rotation == "renamed":
        log.rename(log.with_suffix(".1"))
    log.write_text("new\n" * 400_000)
    gate.touch()
    whole = "(['old', 'own'], 300001)"
    assert ending(s) == "returned " + (whole if rotation == "renamed" else "'Stale file handle'")


def test_its_writes_outlast_the_worker_that_made_them(s, copy_of, log):
    def work():
        hopstep.get(call.options(max_calls=1, node="n1").remote(log.write_text, "own"))
        return hopstep.get(call.options(node="n1").remote(log.read_text))

    log.write_text("real")
    copy_of(work).resume()
    assert ending(s) == "returned 'own'"


@pytest.mark.parametrize("is_allowed", [True, False])
def test_psycopg_sends_nothing_until_it_is_allowed(s, copy_of, is_allowed):
    if not importlib.util.find_spec("psycopg_binary"):
        pytest.skip("it needs psycopg's binary build")

    def work(port):
        import psycopg

        try:
            psycopg.connect(f"host=127.0.0.1 port={port} sslmode=disable gssencmode=disable")
        except psycopg.OperationalError as error:
            return "closed for lunch" in str(error)

    def answer(server):
        with server.accept()[0] as connection:
            connection.recv(1000)
            connection.sendall(b"E\0\0\0\x1eSFATAL\0Mclosed for lunch\0\0")

    with socket.create_server(("127.0.0.1", 0)) as server:
        stop = go_on(s, copy_of(work, port := server.getsockname()[1]))
        assert stop.detail == f"connect to 127.0.0.1:{port}"
        server.setblocking(False)
        with pytest.raises(BlockingIOError):
            server.accept()
        server.settimeout(PATIENCE)
        if is_allowed:
            threading.Thread(target=answer, args=[server], daemon=True).start()
        (stop.allow if is_allowed else stop.next)(PATIENCE).resume()
        assert ending(s) == f"returned {is_allowed}"


def test_a_follow_lands_at_the_tasks_own_effect(s, copy_of):
    def child():
        socket.socket().connect(("127.0.0.1", 9))

    s.break_at("child")
    stop = go_on(s, copy_of(lambda: hopstep.get(call.remote(child))))
    assert stop.follow(timeout=PATIENCE).reason == "effect"


def test_all_of_its_results_are_shown_beside_the_originals_last_word(s, log):
    @hopstep.remote(num_returns=2, retry_exceptions=True)
    def plan():
        if not log.exists():
            log.touch()
            raise ConnectionError("busy")
        return 1, 70

    s.catch("plan", copy=True)
    assert result(plan.remote()) == [1, 70]
    s.wait(PATIENCE).resume()
    ending(s)
    [said] = [it.detail for it in s.events() if it.kind == "run_ended"]
    assert "returned (1, 70);" in said and said.endswith("in attempt 1, and was tried again")


PRODUCTION = """
    import glob, os, hopstep

    @hopstep.remote
    def quote():
        return sum(int(open(rule).read()) for rule in glob.glob("*.txt"))

    hopstep.init(runtime_env={"working_dir": os.path.dirname(__file__)})
    print(hopstep.get(quote.options(node="n0").remote()))
"""


def test_a_deploy_does_not_take_its_working_dir_away(s, cluster, write_script):
    script = write_script(PRODUCTION, "app/main.py")
    script.with_name("fuel.txt").write_text("30")
    s.catch("quote", copy=True)
    run_script(script, cluster=cluster)
    stop = s.wait(PATIENCE)
    script.with_name("fuel.txt").write_text("31")
    for _ in range(2):
        run_script(script, cluster=cluster)
    stop.resume()
    assert ending(s) == "the copy of quote returned 30"


RATES = """
    import hopstep
    from importlib import resources

    def rate():
        return resources.files("freight").joinpath("rates.csv").read_text()

    @hopstep.remote
    def price():
        cents = rate()
        return cents
"""


def test_an_expression_reads_a_packages_data_and_its_lock_is_no_warning(
    s, write_script, monkeypatch
):
    folder = write_script(RATES, "freight/__init__.py").parent
    (folder / "rates.csv").write_text("180")
    monkeypatch.syspath_prepend(folder.parent)
    s.break_at("price")
    with s.marking():
        ref = importlib.import_module("freight").price.remote()
    stop = s.wait(PATIENCE)
    assert stop.eval("rate()") == "'180'"
    stop.next(PATIENCE).resume()
    assert result(ref) == "180"
    assert "holds_lock" not in {it.kind for it in s.events()}
