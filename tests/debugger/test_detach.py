"""However a session ends, its work runs on to the undebugged result."""

import os
import signal
import subprocess
import sys
import time
from contextlib import contextmanager

import pytest
from debuggees import double, fan, gated, parent, relay
from debugging import at, result, running_task, within

import hopstep
from hopstep.debug import AmbiguousTarget, Session, SessionClosed, StillWaiting
from support import PATIENCE, environment, eventually, launch, stop_in, suspend


def test_with_stops_that_were_never_collected(s):
    s.break_at("double")
    ref = launch(s, fan, 20)
    eventually(s.stops)
    with within(5):
        s.detach()
    assert result(ref) == 380


def test_with_candidates_held(s):
    ref, stop = stop_in(s, at("fan"), fan, 5)
    with pytest.raises(AmbiguousTarget):
        stop.into()
    s.detach()
    assert result(ref) == 20
    with pytest.raises(SessionClosed):
        stop.into(1)


@pytest.mark.parametrize("step", ["next", "into", "follow", "finish"])
def test_with_a_step_armed(s, gate, step):
    ref, stop = stop_in(s, "gated", relay, ["n2"], gated, gate, 7)
    with pytest.raises(StillWaiting):
        getattr(stop, step)(timeout=0.1)
    s.detach()
    gate.touch()
    assert result(ref) == 7


def test_before_any_node_has_met_the_marker(cluster):
    for x in range(10):
        with Session() as s:
            s.break_at("double")
            ref = launch(s, parent, x)
        with within(5):
            assert result(ref) == 2 * x + 1


def test_work_that_is_marked_after_the_end_runs_at_once(s):
    s.break_at("double")
    with s.marking():
        s.detach()
        with within(5):
            assert result(parent.remote(1)) == 3


def test_with_a_catch_set(s):
    s.catch("double")
    s.detach()
    assert result(double.remote(1)) == 2


DEBUGGER = """
    import sys
    from hopstep.debug import Session

    session = Session(sys.argv[1])
    session.attach(sys.argv[2])
    stop = session.pause(sys.argv[2], timeout=30)
    print("ready", flush=True)
    input()
    print(stop.eval("1 + 1"), *(event.kind for event in session.events()))
"""


@contextmanager
def debugger_process(script, cluster, target):
    """Another process, which has taken hold of a job or a function."""
    command = [sys.executable, script, cluster.file, target]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, env=environment(), **pipes) as debugger:
        try:
            assert debugger.stdout.readline() == "ready\n"
            yield debugger
        finally:
            debugger.kill()


@pytest.mark.parametrize("ending", ["exit", "kill", "freeze"])
def test_a_debugger_that_ends_without_detaching(s, cluster, gate, write_script, ending):
    ref = gated.remote(gate, 7)
    job_id = running_task(s, "gated").job_id
    with debugger_process(write_script(DEBUGGER), cluster, job_id) as debugger:
        gate.touch()
        assert hopstep.wait([ref], timeout=0) == ([], [ref])
        if ending == "exit":
            debugger.communicate("\n", PATIENCE)
        else:
            debugger.send_signal(signal.SIGKILL if ending == "kill" else signal.SIGSTOP)
        with within(5 if ending == "exit" else 25):
            assert result(ref) == 7


def test_a_debugger_that_is_back_within_the_grace_time_keeps_its_stop(
    s, cluster, gate, write_script
):
    gated.remote(gate, 7)
    job_id = running_task(s, "gated").job_id
    with debugger_process(write_script(DEBUGGER), cluster, job_id) as debugger:
        suspend(debugger)
        time.sleep(8)
        debugger.send_signal(signal.SIGCONT)
        assert debugger.communicate("\n", PATIENCE)[0] == "2 attached\n"


def test_a_debugger_that_is_back_too_late_is_told_that_its_session_expired(
    s, cluster, gate, write_script, capfd
):
    ref = gated.remote(gate, 7)
    job_id = running_task(s, "gated").job_id
    with debugger_process(write_script(DEBUGGER), cluster, job_id) as debugger:
        suspend(debugger)
        gate.touch()
        assert result(ref) == 7
        debugger.send_signal(signal.SIGCONT)
        debugger.communicate("\n", PATIENCE)
    assert "SessionClosed: the session expired" in capfd.readouterr().err


CATCHER = """
    import sys
    import time
    from hopstep.debug import Session

    session = Session(sys.argv[1])
    session.catch(sys.argv[2])
    print("ready", flush=True)
    input()
    while not any(event.kind == "breakpoints_dropped" for event in session.events()):
        time.sleep(0.01)
    print(*(event.detail for event in session.events()))
"""


def test_a_debugger_that_missed_its_catch_is_told(cluster, write_script):
    with debugger_process(write_script(CATCHER), cluster, "double") as debugger:
        suspend(debugger)
        assert result(double.remote(1)) == 2
        debugger.send_signal(signal.SIGCONT)
        assert "did not answer in time" in debugger.communicate("\n", PATIENCE)[0]


def test_an_operator_sees_and_releases_a_session(s):
    ref, stop = stop_in(s, "double", double, 1)
    with Session() as operator:
        (held,) = eventually(lambda: [each for each in operator.sessions() if each.id == s.id])
        assert (held.job_ids, held.paused_task_ids) == ([stop.job_id], [stop.task_id])
        operator.release(s.id)
    assert result(ref) == 2
    with pytest.raises(SessionClosed, match="released"):
        stop.locals()


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_cannot_use_the_session_or_end_it(s):
    child = os.fork()
    if child == 0:
        signal.alarm(10)
        try:
            s.jobs()
        except SessionClosed:
            s.detach()
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    s.break_at("still_open").remove()


@hopstep.remote
def launches_many():
    refs = [double.remote(index) for index in range(8000)]
    breakpoint()
    return hopstep.get(refs)


def test_a_job_with_thousands_of_waiting_tasks_runs_on(cluster):
    with Session() as session:
        with session.marking():
            ref = launches_many.remote()
        assert session.wait(PATIENCE).next(timeout=PATIENCE).function == "launches_many"
    assert result(ref) == [2 * index for index in range(8000)]
