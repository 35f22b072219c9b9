"""`hold=` and `--max-hold` bound how long production stays paused."""

import contextlib
import fcntl
import signal
import socket
import sqlite3
import subprocess
import sys
import time

import pytest
from debuggees import await_file, double, noted, notes, parent
from debugging import assert_no_stop, at, event, kinds, result, running_task

import hopstep
from hopstep.debug import NotPaused, Session, StopRefused
from support import PATIENCE, environment, eventually, launch, location_of, run_hopstep, suspend

HOLD = 1.5


def up_with_cap(cluster, seconds):
    cluster.down()
    run_hopstep("up", "--nodes", len(cluster.names), "--dir", cluster.dir, "--max-hold", seconds)
    cluster.up()
    hopstep.init(cluster.file, node="n0")


@hopstep.remote
def booking(gate, x):
    first = hopstep.get(double.remote(x))
    await_file(gate)
    return first + hopstep.get(double.remote(x))  # @last


@hopstep.remote
def patient(x):
    return hopstep.get(parent.options(timeout=HOLD - 0.5, max_retries=0).remote(x))


@hopstep.remote
def reader(refs):
    return hopstep.get(refs[0]) + 1


def test_the_task_goes_on_and_its_job_is_free(s, gate):
    s.break_at(at("double"))
    catch = s.catch("booking", hold=HOLD, count=2)
    assert s.catches()[0].hold == HOLD
    began = time.monotonic()
    ref = booking.remote(gate, 3)
    stop = s.wait(PATIENCE)
    expired = event(s, "hold_expired")
    assert time.monotonic() - began >= HOLD
    assert (expired.task_id, expired.node) == (stop.task_id, stop.node)
    running_task(s, "booking")
    with pytest.raises(NotPaused):
        stop.next()
    with pytest.raises(StopRefused, match="as long as it may"):
        s.attach(stop.job_id)
    catch.remove()
    with Session() as other:
        other.attach(stop.job_id)
        other.break_at(location_of(__file__, "last"))
        gate.touch()
        assert other.wait(PATIENCE).task_id == stop.task_id
    assert result(ref) == 12
    assert_no_stop(s, 0)


def test_pauses_add_up_across_steps_and_machines(s):
    s.catch("parent", hold=2 * HOLD)
    ref = parent.options(node="n1").remote(3, "n2")
    stop = s.wait(PATIENCE)
    time.sleep(HOLD)
    assert stop.next().into(timeout=PATIENCE).node == "n2"
    # A pause that is only a little longer than what was left, on the same node, is the clock.
    s.catch("noted", hold=2 * HOLD - 0.5)
    later = noted.options(node="n2").remote("/dev/null", 1)
    assert result([ref, later]) == [7, 2]
    expired = eventually(lambda: [it for it in s.events() if it.kind == "hold_expired"][1:])
    assert expired[0].task_id == hopstep.job(later).id


def test_time_that_runs_is_not_counted_and_timeouts_leave_the_pause_out(s, gate):
    s.catch("booking", hold=HOLD)
    s.break_at(location_of(__file__, "last"))
    ref = booking.remote(gate, 3)
    s.wait(PATIENCE).resume()
    s.catch("double", "x == 5", hold=HOLD)
    assert result(patient.remote(5)) == 11
    gate.touch()
    stop = s.wait(PATIENCE)
    assert stop.eval("first") == "6"
    stop.resume()
    assert result(ref) == 12


DEBUGGER = """
import sys
from hopstep.debug import Session
with Session() as s:
    s.break_at("double")
    s.catch("parent", hold=float(sys.argv[1]))
    print("set", flush=True)
    s.wait(60)
    print("stopped", flush=True)
    input()
    s.jobs()
    print([it.kind for it in s.events()])
"""


def test_a_frozen_debugger_keeps_nothing_waiting(cluster, write_script):
    command = [sys.executable, write_script(DEBUGGER), str(HOLD)]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, env=environment(cluster), **pipes) as debugger:
        try:
            assert debugger.stdout.readline() == "set\n"
            ref = parent.options(node="n1").remote(3, "n3")
            assert debugger.stdout.readline() == "stopped\n"
            debugger.send_signal(signal.SIGSTOP)
            assert result(ref) == 7
        finally:
            debugger.send_signal(signal.SIGCONT)
        # So it was not the session's end that let the task go.
        assert "hold_expired" in debugger.communicate("\n", PATIENCE)[0]


def test_the_cap_covers_catch_attach_and_follow_and_spares_own_work(make_cluster, gate):
    up_with_cap(make_cluster(2, connect=False), HOLD)
    with Session() as s:
        s.break_at(at("double"), "x == 1")
        own = launch(s, parent, 1)
        own_stop = s.wait(PATIENCE)
        s.catch("parent", "x == 2", copy=True)
        assert result(parent.remote(2)) == 5
        copy = s.wait(PATIENCE)

        s.catch("parent", "x == 3", hold=600)
        caught = parent.remote(3)
        s.wait(PATIENCE)
        attached = booking.remote(gate, 4)
        s.pause(running_task(s, "booking").task_id, PATIENCE)
        gate.touch()
        source = launch(s, double, 1)
        follower = reader.remote([source])
        assert s.wait(PATIENCE).follow(timeout=PATIENCE).function == "reader"

        assert result([caught, attached, follower]) == [7, 16, 3]
        eventually(lambda: kinds(s).count("hold_expired") == 3)
        assert "--max-hold" in event(s, "hold_expired").detail
        assert (own_stop.eval("x"), copy.eval("x")) == ("1", "2")
        own_stop.resume()
        assert result(own) == 3


@pytest.mark.parametrize("is_saved", [False, True])
def test_a_hold_ends_a_pause_whose_parent_was_lost(make_cluster, log, is_saved):
    cluster = make_cluster(3, node="n0")

    @hopstep.remote(node="n1")
    def top():
        return hopstep.get(noted.options(node="n2").remote(log, 4)) + 1

    with Session(node="n0") as s:
        s.catch(at("noted"), hold=8)
        job = hopstep.submit(top) if is_saved else top.remote()
        s.wait(PATIENCE)
        cluster.kill("n1")
        assert (job.result(PATIENCE) if is_saved else result(job)) == 9
        event(s, "hold_expired")
        assert notes(log).count("ended") == 1


def test_bad_limits_are_refused(s, tmp_path):
    for bad in (0, -1, float("nan")):
        with pytest.raises(ValueError, match="hold is"):
            s.catch("double", hold=bad)
    refusal = run_hopstep("node", "--data-dir", tmp_path, "--max-hold", "soon", check=False)
    assert refusal.returncode == 2 and "give seconds" in refusal.stderr


@hopstep.remote
def book(folder, port):
    with contextlib.closing(sqlite3.connect(folder / "ledger.db")) as db:  # @before
        db.execute("insert into booking values (1)")
        db.execute("insert into booking values (2)")
        db.commit()
    with socket.create_connection(("127.0.0.1", port)), open(folder / "lock", "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        return "booked"


def test_a_stop_says_which_locks_and_connections_it_has(s, tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "ledger.db")) as db:
        db.executescript("pragma journal_mode=wal; create table booking(cents);")

    def told():
        return [it.detail for it in s.events() if it.kind == "holds_lock"]

    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        s.catch(location_of(__file__, "before"))
        ref = book.remote(tmp_path, port)
        stop = s.wait(PATIENCE).next()
        assert told() == []
        stop = stop.next()
        [detail] = told()
        assert f"a write lock on {tmp_path}/ledger.db" in detail
        assert event(s, "holds_lock").task_id == stop.task_id
        stop = stop.next()
        assert told() == [detail]
        stop.until(stop.line + 3)
        assert f"a write lock on {tmp_path}/lock, a connection to 127.0.0.1:{port}." in told()[-1]
        s.resume_all()
        assert result(ref) == "booked"


FROZEN_DEBUGGER = """
from hopstep.debug import Session
with Session(node="n0") as s:
    s.catch("quote", hold={})
    print("set", flush=True)
    s.wait(60)
    print("stopped", flush=True)
    input()
"""


@pytest.mark.parametrize(("hold", "is_saved"), [(6, False), (None, False), (None, True)])
def test_a_limit_bounds_a_retrys_wait_for_a_frozen_debugger(
    make_cluster, write_script, hold, is_saved
):
    @hopstep.remote(node="n1")
    def quote():
        return 7

    @hopstep.remote(node="n0")
    def order():
        return hopstep.get(quote.remote())

    cluster = make_cluster(3, node="n0")
    if not hold:
        hopstep.shutdown()
        up_with_cap(cluster, 6)
    command, pipe = [sys.executable, write_script(FROZEN_DEBUGGER.format(hold))], subprocess.PIPE
    with subprocess.Popen(command, env=environment(cluster), stdin=pipe, stdout=pipe) as debugger:
        try:
            assert debugger.stdout.readline() == b"set\n"
            job = hopstep.submit(order) if is_saved else quote.remote()
            assert debugger.stdout.readline() == b"stopped\n"
            suspend(debugger)
            cluster.kill("n1")
            # The session expires after 15 s at the soonest.
            assert (job.result(9) if is_saved else hopstep.get(job, timeout=9)) == 7
        finally:
            debugger.kill()
