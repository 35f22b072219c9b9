"""Corners of the promises in which a check from outside once found a fault."""

import inspect
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from subprocess import PIPE

import corner_tasks as tasks
import pytest

import hopstep
from hopstep.exceptions import TaskTimeoutError
from support import environment, eventually, line_of, location_of, suspend

debug = pytest.importorskip("hopstep.debug", exc_type=ImportError)

RETRIED = 7
"""Seconds for a silent machine to be evicted, and for its tasks' retries to run."""


@pytest.fixture
def log(tmp_path):
    path = tmp_path / "log"
    path.touch()
    return path


def runs(log):
    return len(log.read_text().split())


def pause_at(session, marker, launch):
    session.break_at(location_of(tasks, marker))
    with session.marking():
        launched = launch()
    return launched, session.wait(20)


@pytest.mark.parametrize("harm", ["kill", "freeze"])
def test_a_paused_task_is_adopted_when_the_ancestor_between_two_lost_ones_lives(
    make_cluster, log, harm
):
    cluster = make_cluster(6, node="n5")
    with debug.Session() as session:
        root = tasks.chain.options(node="n0")
        ref, stop = pause_at(session, "leaf", lambda: root.remote(log, ["n1", "n2", "n3"]))
        getattr(cluster, harm)("n0", "n2")
        time.sleep(RETRIED)
        stop.resume()
        assert runs(log) == 1
        assert hopstep.get(ref, timeout=20) == 42
    assert runs(log) == 1


@pytest.mark.parametrize("harm", ["kill", "freeze"])
def test_losing_a_paused_task_with_its_grandparent_starts_no_storm_of_retries(
    make_cluster, log, harm
):
    cluster = make_cluster(6, node="n5")
    with debug.Session() as session:
        root = tasks.chain.options(node="n3")
        ref, _ = pause_at(session, "leaf", lambda: root.remote(log, ["n1", "n3"]))
        getattr(cluster, harm)("n3")
        time.sleep(RETRIED)
        # The lost attempt, its old parent's retry, and the new parent's launch.
        assert runs(log) <= 3
    assert hopstep.get(ref, timeout=20) == 42


def test_a_paused_task_outlives_the_machine_of_a_parent_that_returned_its_ref(make_cluster, log):
    cluster = make_cluster(6, node="n5")
    with debug.Session() as session:
        parent = tasks.bequeath.options(node="n1")
        ref, stop = pause_at(session, "leaf", lambda: hopstep.get(parent.remote(log, "n3")))
        cluster.kill("n1")
        time.sleep(RETRIED)
        stop.resume()
        assert hopstep.get(ref, timeout=20) == 42
    assert runs(log) == 1


def test_a_saved_jobs_reader_waits_through_the_silence_of_its_owner(make_cluster, log):
    cluster = make_cluster(6, node="n5")
    with ThreadPoolExecutor() as pool, debug.Session() as session:
        root = tasks.chain.options(node="n1")
        job, stop = pause_at(session, "leaf", lambda: hopstep.submit(root, log, ["n3"]))
        result = pool.submit(job.result, timeout=2)
        cluster.freeze("n5")
        time.sleep(RETRIED)
        stop.resume()
        assert result.result() == 42
    assert runs(log) == 1


def test_callers_are_held_by_the_time_that_a_stop_is_shown(make_cluster, log):
    cluster = make_cluster(6, node="n5")
    with ThreadPoolExecutor() as pool, debug.Session() as session:
        root = tasks.chain.options(node="n0")
        ref, stop = pause_at(session, "leaf", lambda: root.remote(log, ["n1", "n2", "n3"]))
        cluster.freeze("n0")
        result = pool.submit(hopstep.get, ref, timeout=2)
        time.sleep(RETRIED)
        stop.resume()
        assert result.result() == 42


def test_into_a_silent_machine_says_so_though_the_parent_has_a_short_timeout(make_cluster, log):
    cluster = make_cluster(6, node="n5")
    with debug.Session() as session:
        parent = tasks.chain.options(node="n1", timeout=2)
        _, stop = pause_at(session, "launch", lambda: parent.remote(log, ["n3"]))
        cluster.freeze("n3")
        with pytest.raises(debug.MachineLost):
            stop.into()


def test_a_machine_that_failed_a_resume_is_reported_when_it_is_back(make_cluster, log):
    cluster = make_cluster(6, node="n5")
    with debug.Session() as session:
        ref, stop = pause_at(session, "leaf", lambda: tasks.leaf.options(node="n3").remote(log))
        cluster.freeze(*cluster.names)
        with pytest.raises(debug.MachineLost):
            stop.resume()
        time.sleep(2)
        cluster.thaw(*cluster.names)
        eventually(lambda: "machine_back" in [event.kind for event in session.events()])
    assert hopstep.get(ref, timeout=20) == 42
    assert runs(log) == 1


def test_a_neighbour_that_is_busy_in_c_does_not_block_a_paused_task(make_cluster, log):
    make_cluster(1)
    with debug.Session() as session:
        _, stop = pause_at(session, "leaf", lambda: tasks.leaf.remote(log))
        with session.marking():
            busy = tasks.hog.remote(log, 60)
        eventually(lambda: runs(log) == 2)
        assert "log" in stop.locals()
        assert stop.next().eval("answer") == "42"


def test_a_neighbour_that_times_out_in_c_does_not_strand_a_paused_task(make_cluster, log):
    make_cluster(1)
    with debug.Session() as session:
        ref, stop = pause_at(session, "leaf", lambda: tasks.leaf.remote(log))
        with session.marking():
            stuck = tasks.hog.options(timeout=0.3, max_retries=0).remote(log, 60)
        with pytest.raises(TaskTimeoutError):
            hopstep.get(stuck, timeout=20)
        assert stop.next().eval("answer") == "42"
    assert hopstep.get(ref, timeout=20) == 42


def test_a_pause_between_two_launches_does_not_decide_their_race(cluster):
    with debug.Session() as session:
        ref, stop = pause_at(session, "between", tasks.race.remote)
        time.sleep(3)
    assert hopstep.get(ref, timeout=20) == 0.05


def test_follow_lands_in_a_reader_that_uses_a_future(cluster, log):
    with debug.Session() as session:
        _, stop = pause_at(session, "leaf", lambda: tasks.read_by_future.remote(log))
        reader = stop.follow()
        assert (reader.function, reader.line) == ("read_by_future", line_of(tasks, "future"))


WAITS_FOR_BREAKPOINTS = """
    import sys
    import time

    import hopstep
    from hopstep.debug import Session

    @hopstep.remote
    def child(log):
        with open(log, "a") as file:
            file.write("ran")

    @hopstep.remote
    def parent(log):
        print("started")
        time.sleep(1)
        return hopstep.get(child.options(node="n3").remote(log))

    hopstep.init(node="n0")
    with Session() as session:
        session.break_at("child")
        with session.marking():
            ref = parent.options(node="n1").remote(sys.argv[1])
        input()
"""


def test_a_node_that_is_cut_off_does_not_run_marked_work_past_its_breakpoint(
    make_cluster, write_script, log
):
    cluster = make_cluster(6, connect=False)
    command = [sys.executable, "-u", write_script(WAITS_FOR_BREAKPOINTS), log]
    with subprocess.Popen(command, env=environment(cluster), stdin=PIPE, stdout=PIPE) as debugger:
        try:
            assert b"started" in debugger.stdout.readline()
            # Frozen, it leaves n3 holding the child and waiting to hear of the breakpoints.
            suspend(debugger)
            time.sleep(1.5)
            cluster.freeze("n0", "n1", "n2", "n4", "n5")
            time.sleep(RETRIED)
            assert runs(log) == 0
        finally:
            debugger.kill()


READS_RETURNED_REFS = """
    import sys

    import corner_tasks as tasks

    import hopstep

    hopstep.init(node="n5")
    refs = hopstep.get(tasks.bequeath_with_a_witness.options(node="n1").remote(sys.argv[1]))
    print("returned")
    print(*hopstep.get(refs, timeout=40))
"""


def test_a_returned_ref_has_one_value_though_its_client_is_stopped_as_its_machines_die(
    make_cluster, write_script, log
):
    cluster = make_cluster(6, connect=False)
    write_script(inspect.getsource(tasks), "corner_tasks.py")
    command = [sys.executable, "-u", write_script(READS_RETURNED_REFS), log]
    read = log.with_suffix(".read")
    with subprocess.Popen(command, env=environment(cluster), stdin=PIPE, stdout=PIPE) as client:
        try:
            assert b"returned" in client.stdout.readline()
            eventually(lambda: runs(log) == 1)
            suspend(client)
            log.with_suffix(".go").touch()
            time.sleep(2)
            assert not read.exists()
            cluster.kill("n1", "n2")
            client.send_signal(signal.SIGCONT)
            value, witnessed = client.communicate(timeout=60)[0].decode().split()
        finally:
            client.kill()
    assert {witnessed, *read.read_text().split()} == {value}
