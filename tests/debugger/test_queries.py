"""An expression can query a SQLite database, and neither changes it nor locks it."""

import contextlib
import sqlite3
import subprocess
import sys
import threading

import pytest
from debugging import result

import hopstep
from hopstep.debug import EvaluationError
from support import PATIENCE

TOTAL = "execute('select sum(cents), count(*) from account').fetchone()"
NEW = "__import__('sqlite3').connect(path)"
modes = pytest.mark.parametrize("mode", ["delete", "wal"])


@hopstep.remote
def look(path, *statements):
    db = sqlite3.connect(path)
    for statement in statements:
        db.execute(statement).fetchall()
    total = db.execute("select sum(cents), count(*) from account").fetchone()
    db.commit()
    db.close()
    return total


@pytest.fixture
def ledger(tmp_path, mode):
    """A connection that fails if it meets any lock."""
    db = sqlite3.connect(tmp_path / "ledger.db", 0, isolation_level=None, check_same_thread=False)
    db.execute(f"pragma journal_mode = {mode}")
    db.execute("create table account (cents, note)")
    db.executemany("insert into account values (0, zeroblob(?))", [[3000]] * 20)
    with contextlib.closing(db):
        yield db


def stop_in(s, tmp_path, *statements):
    line = look.__wrapped__.__code__.co_firstlineno + 5
    s.break_at(f"test_queries.py:{line}")
    with s.marking():
        ref = look.remote(str(tmp_path / "ledger.db"), *statements)
    return ref, s.wait(PATIENCE)


@modes
@pytest.mark.parametrize("mapped", [0, 1 << 20])
def test_it_sees_the_latest_commit_and_changes_nothing(s, ledger, tmp_path, mapped):
    ref, stop = stop_in(s, tmp_path, f"pragma mmap_size = {mapped}", "select * from account")
    for count in 21, 22:
        ledger.execute("insert into account values (5, '')")
        both = f"db.{TOTAL}, {NEW}.{TOTAL}", f"{NEW}.{TOTAL}, db.{TOTAL}"
        assert {stop.value(it) for it in both} == {((5 * (count - 20), count),) * 2}
        ledger.execute("pragma wal_checkpoint(truncate)")
    for connection in "db", NEW:
        with contextlib.suppress(EvaluationError):
            stop.eval(f"{connection}.executescript('delete from account')")
    stop.resume()
    assert result(ref) == (10, 22)


@modes
def test_it_reads_a_database_that_nobody_has_open(s, ledger, tmp_path):
    ledger.close()
    _ref, stop = stop_in(s, tmp_path)
    assert stop.value(f"{NEW}.{TOTAL}") == stop.value(f"db.{TOTAL}") == (0, 20)
    assert [it.name for it in tmp_path.glob("ledger*")] == ["ledger.db"]


@modes
def test_it_never_sees_half_a_commit_and_fails_no_writer(s, ledger, tmp_path):
    def move_money():
        while not done.wait(0.002):
            ledger.executescript(
                "begin; update account set cents = cents + 1 where rowid = 1;"
                "update account set cents = cents - 1 where rowid = 20; commit"
            )

    _ref, stop = stop_in(s, tmp_path, "select * from account")
    done, errors = threading.Event(), []

    def write():
        try:
            move_money()
        except sqlite3.Error as error:
            errors.append(error)

    (writer := threading.Thread(target=write)).start()
    try:
        totals = {stop.value(f"{it}.{TOTAL}") for it in ["db", NEW] * 10}
    finally:
        done.set()
        writer.join()
    assert (totals, errors) == ({(0, 20)}, [])


@modes
def test_in_a_copy_it_sees_what_the_copy_has_written(s, ledger, tmp_path):
    insert = "insert into account values (7, '')"
    s.catch("look", returns=True, copy=True)
    assert result(look.remote(str(tmp_path / "ledger.db"), insert, "commit")) == (7, 21)
    stop = s.wait(PATIENCE)
    assert stop.value(f"{NEW}.{TOTAL}") == (7, 21)
    stop = stop.until(stop.line + 3, PATIENCE)
    assert stop.value(f"{NEW}.{TOTAL}") == stop.value(f"db.{TOTAL}") == (14, 22)
    assert ledger.execute("select count(*) from account").fetchone() == (21,)


# A cache of one page spills the transaction to the file.
WRITER = """
import sqlite3, sys
db = sqlite3.connect(sys.argv[1])
db.execute("pragma cache_size = 1")
db.executescript("begin; update account set cents = 1, note = zeroblob(3001)")
print(flush=True)
input()
"""


@pytest.mark.parametrize("mode", ["delete"])
def test_it_tells_a_writer_that_has_crashed_from_one_that_is_at_work(s, ledger, tmp_path):
    def reason():
        with pytest.raises(EvaluationError) as raised:
            stop.eval(f"{NEW}.{TOTAL}")
        return str(raised.value)

    _ref, stop = stop_in(s, tmp_path)
    command, pipe = [sys.executable, "-c", WRITER, tmp_path / "ledger.db"], subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe) as writer:
        writer.stdout.readline()
        assert "it was being written" in reason()
        writer.kill()
    assert "a writer ended in the middle of a transaction" in reason()
    assert ledger.execute("select sum(cents) from account").fetchone() == (0,)
    assert stop.value(f"{NEW}.{TOTAL}") == (0, 20)
