"""A paused task outlives its callers, and is never run twice."""

import os
import shutil
import signal
import subprocess
import sys
import time

import debuggees
import pytest
from debuggees import await_file, gated, gated_noted, note, noted, notes, relay
from debugging import assert_no_stop, at, event, kinds, line, result, running_task

import hopstep
from hopstep.debug import MachineLost, Session, StillWaiting
from support import PATIENCE, environment, eventually, launch, run_hopstep, stop_in, suspend
from support.tunnel import tunnel

both_ways = pytest.mark.parametrize("harm", ["kill", "freeze"])


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(nodes=5, node="n0")


@hopstep.remote
def changes_its_mind(log):
    return hopstep.get(noted.options(node="n2").remote(log, hopstep.current().attempt))


@hopstep.remote(timeout=3)
def slow_to_relaunch(gate, log):
    if hopstep.current().attempt > 1:
        await_file(gate)
    return hopstep.get(noted.options(node="n2").remote(log, 4))


@hopstep.remote
def twins(log):
    return hopstep.get([noted.options(node="n2").remote(log, 4) for _ in range(2)])


@hopstep.remote
def reads_a_sibling(log, boxed):
    note(log, "began")
    return hopstep.get(boxed[0])  # @reads_a_sibling


@hopstep.remote
def passes_a_ref(gate, log):
    sibling = gated.options(node="n3").remote(gate, 7)
    return hopstep.get(reads_a_sibling.options(node="n2").remote(log, [sibling]))


@hopstep.remote
def tells_its_pid(log):
    pid = os.getpid()
    return hopstep.get(noted.options(node="n2").remote(log, 4))  # @tells_its_pid


@hopstep.remote
def racer(seconds):
    time.sleep(seconds)
    return seconds  # @racer


@hopstep.remote(retry_exceptions=True)
def races_when_retried(gate):
    refs = [racer.remote(4.0), racer.remote(1.0)]
    if hopstep.current().attempt == 1:
        await_file(gate)
        raise KeyError
    return hopstep.get(hopstep.wait(refs, num_returns=1)[0][0])


def test_an_adopted_task_has_no_head_start_in_a_race(s, gate):
    s.break_at(at("racer", __file__), "seconds == 4.0")
    ref = launch(s, races_when_retried, gate)
    stop = s.wait(PATIENCE)
    gate.touch()
    event(s, "adopted")
    stop.resume()
    assert result(ref) == 1.0


@both_ways
@pytest.mark.parametrize("victims", [["n2"], ["n1"], ["n0"], ["n1", "n2"]], ids="+".join)
def test_a_paused_task_outlives_its_parent_grandparent_and_gateway(s, cluster, log, harm, victims):
    top = relay.options(node="n1", timeout=6)
    s.break_at(at("noted"))
    ref = launch(s, top, ["n2", "n3"], noted, log, 4, timeout=6)
    stop = s.wait(PATIENCE)
    getattr(cluster, harm)(*victims)
    if victims == ["n0"]:
        cluster.wait_for_state("n0", "lost")
    else:
        assert event(s, "adopted").task_id == stop.task_id
    assert_no_stop(s, 7)

    assert stop.eval("x") == "4"
    listed = [
        (task.task_id, task.depth) for task in s.tasks(stop.job_id) if task.function == "noted"
    ]
    assert listed == [(stop.task_id, 2)]
    reader = stop.follow()
    assert reader.function == "relay"
    reader.resume()
    assert (result(ref), notes(log)) == (8, ["began", "ended"])
    assert "machine_lost" not in kinds(s)


def test_a_paused_task_with_a_gpu_is_adopted(s, cluster, log):
    run_hopstep("up", "--nodes", 6, "--dir", cluster.dir, "--gpus", 1)
    top = relay.options(node="n1")
    ref, stop = stop_in(s, at("noted"), top, ["n5"], noted.options(num_gpus=1), log, 4)
    assert stop.eval("__import__('hopstep').get_gpu_ids()") == "[0]"
    cluster.kill("n1")
    event(s, "adopted")
    stop.resume()
    result(ref)
    assert notes(log).count("began") == 1


def test_a_task_that_resumes_before_its_parents_retry_still_runs_once(s, cluster, log):
    ref, stop = stop_in(s, at("noted"), relay.options(node="n1"), ["n2"], noted, log, 4)
    cluster.freeze("n1")
    stop.resume()
    assert (result(ref), notes(log)) == (8, ["began", "ended"])


@hopstep.remote
def needs_no_child_again(log):
    if hopstep.current().attempt > 1:
        return 4
    return hopstep.get(noted.options(node="n2").remote(log, 1))


def test_a_task_that_its_retried_parent_does_not_launch_is_an_orphan(s, cluster, log):
    ref, stop = stop_in(s, at("noted"), needs_no_child_again.options(node="n1"), log)
    cluster.kill("n1")
    assert event(s, "orphaned").task_id == stop.task_id
    assert result(ref) == 4
    assert stop.next().eval("doubled") == "2"


def test_a_second_task_is_reported_and_starts_after_the_first_has_resumed(s, cluster, log):
    s.break_at(at("noted"))
    ref = launch(s, changes_its_mind.options(node="n1"), log)
    first = s.wait(PATIENCE)
    cluster.kill("n1")
    told = event(s, "relaunched")
    assert_no_stop(s, 1)
    assert (told.task_id, notes(log)) == (first.task_id, ["began"])
    first.resume()
    second = s.wait(PATIENCE)
    assert second.task_id in told.detail and "other arguments" in told.detail
    second.resume()
    assert result(ref) == 4


@hopstep.remote
def fans_out(log):
    return hopstep.get([noted.options(node="n2").remote(log, x) for x in range(3)])


def test_the_siblings_of_an_adopted_task_are_not_taken_for_second_tasks(s, cluster, log):
    s.break_at(at("noted"), "x == 1")
    ref = launch(s, fans_out.options(node="n1"), log)
    stop = s.wait(PATIENCE)
    cluster.kill("n1")
    event(s, "adopted")
    stop.resume()
    assert result(ref) == [0, 2, 4]
    assert "relaunched" not in kinds(s)


def test_work_that_a_retry_replaces_is_never_shown(s, cluster, gate, log):
    s.break_at(at("gated_noted"))
    ref = launch(s, relay.options(node="n1"), ["n2"], gated_noted, gate, log, 4)
    eventually(lambda: notes(log))
    cluster.kill("n1")
    event(s, "retrying")
    gate.touch()
    stop = s.wait(PATIENCE)
    assert_no_stop(s, 1)
    stop.resume()
    assert (result(ref), notes(log).count("ended")) == (8, 1)


def test_a_saved_job_keeps_its_session_when_its_owner_dies(cluster, log):
    with Session(node="n3") as s:
        s.break_at(at("noted"))
        with s.marking():
            job = hopstep.submit(relay.options(node="n0"), ["n2"], noted, log, 4)
        stop = s.wait(PATIENCE)
        cluster.kill("n0")
        event(s, "adopted")
        stop.follow().resume()
        assert (job.result(PATIENCE), notes(log)) == (8, ["began", "ended"])


def test_when_only_the_parents_worker_dies(s, log):
    ref, stop = stop_in(s, at("noted"), tells_its_pid.options(node="n1"), log)
    os.kill(int(stop.eval("pid", frame=1)), signal.SIGKILL)
    event(s, "adopted")
    stop.follow().resume()
    assert (result(ref), notes(log)) == (8, ["began", "ended"])


def test_when_the_retried_parent_is_lost_too(s, log):
    s.break_at(at("tells_its_pid", __file__), log="{pid}")
    ref, stop = stop_in(s, at("noted"), tells_its_pid.options(node="n1"), log)
    for losses in (1, 2):
        os.kill([int(each.detail) for each in s.events() if each.kind == "log"][-1], signal.SIGKILL)
        eventually(lambda n=losses: kinds(s).count("adopted") == n == kinds(s).count("log") - 1)
    stop.resume()
    assert (result(ref), notes(log)) == (8, ["began", "ended"])


def test_equal_calls_are_each_adopted(s, cluster, log):
    s.break_at(at("noted"))
    ref = launch(s, twins.options(node="n1"), log)
    eventually(lambda: len(s.stops()) == 2)
    cluster.kill("n1")
    eventually(lambda: kinds(s).count("adopted") == 2)
    assert s.resume_all() == 2
    assert (result(ref), notes(log).count("began")) == ([8, 8], 2)


def test_the_refs_that_a_paused_task_holds_still_resolve(s, cluster, gate, log):
    top = passes_a_ref.options(node="n1")
    ref, stop = stop_in(s, at("reads_a_sibling", __file__), top, gate, log)
    cluster.kill("n1")
    event(s, "adopted")
    gate.touch()
    stop.resume()
    assert (result(ref), notes(log)) == (7, ["began"])


def test_before_the_adoption_a_task_can_be_stepped_but_not_followed(s, cluster, gate, log):
    ref, stop = stop_in(s, at("noted"), slow_to_relaunch.options(node="n1"), gate, log)
    cluster.kill("n1")
    event(s, "retrying")
    assert_no_stop(s, 4)
    with pytest.raises(MachineLost):
        stop.follow()
    stop = stop.next()
    gate.touch()
    event(s, "adopted")
    assert stop.follow().attempt == 2
    s.detach()
    assert (result(ref), notes(log)) == (8, ["began", "ended"])


def test_a_step_within_a_task_does_not_depend_on_its_parent(s, cluster, gate):
    ref, stop = stop_in(s, "gated", relay.options(node="n1"), ["n2"], gated, gate, 7)
    with pytest.raises(StillWaiting):
        stop.next(timeout=0.1)
    cluster.kill("n1")
    event(s, "retrying")
    gate.touch()
    assert s.wait(PATIENCE).line == line("gated_return")
    s.detach()
    assert result(ref) == 7


@pytest.mark.parametrize("when", ["at once", "retrying"])
def test_detaching_before_the_adoption(s, cluster, gate, log, when):
    ref, _ = stop_in(s, at("noted"), slow_to_relaunch.options(node="n1"), gate, log)
    cluster.kill("n1")
    if when == "retrying":
        event(s, "retrying")
    s.detach()
    gate.touch()
    assert result(ref) == 8


def test_a_saved_jobs_own_paused_task_outlives_the_jobs_owner(cluster, log):
    with Session(node="n3") as s:
        s.break_at(at("noted"))
        with s.marking():
            job = hopstep.submit(noted.options(node="n2"), log, 4)
        stop = s.wait(PATIENCE)
        cluster.kill("n0")
        event(s, "adopted")
        stop.next().resume()
        assert (job.result(PATIENCE), notes(log)) == (8, ["began", "ended"])


@hopstep.remote
def reads_in_the_background(log, boxed):
    note(log, hopstep.current().task_id)
    note(log, hopstep.get(boxed[0]))


@hopstep.remote
def launches_and_leaves(log, boxed):
    reads_in_the_background.options(node="n2").remote(log, boxed)


@hopstep.remote
def makes_a_ref(gate, log, pids):
    sibling = gated.options(node="n3").remote(gate, 7)
    hopstep.get(launches_and_leaves.options(node="n4").remote(log, [sibling]))
    note(pids, os.getpid())
    return hopstep.get(sibling)


def test_a_task_that_is_paused_in_a_get_outlives_the_refs_maker(s, gate, log, tmp_path):
    pids = tmp_path / "pids"
    ref = launch(s, makes_a_ref.options(node="n1"), gate, log, pids)
    eventually(lambda: notes(log) and notes(pids))
    stop = s.pause(notes(log)[0])
    os.kill(int(notes(pids)[0]), signal.SIGKILL)
    event(s, "adopted")
    assert stop.eval("len(boxed)") == "1"
    gate.touch()
    stop.resume()
    eventually(lambda: "7" in notes(log))
    assert (result(ref), notes(log)) == (7, [stop.task_id, "7"])


def test_a_caught_task_is_adopted_through_a_node_that_is_new_to_the_session(cluster, log):
    with Session(node="n4") as s:
        s.catch("noted")
        ref = relay.options(node="n0").remote(["n1", "n2"], noted, log, 4)
        stop = s.wait(PATIENCE)
        for victim in ["n4", "n1"]:
            cluster.kill(victim)
            cluster.up()
        event(s, "adopted")
        stop.resume()
        assert result(ref) == 8
        assert notes(log) == ["began", "ended"]


CLIENT = """
    import sys
    from pathlib import Path

    from debuggees import gated_noted

    import hopstep

    hopstep.init(sys.argv[1])
    task = gated_noted.options(max_retries=int(sys.argv[4]))
    print(hopstep.get(task.remote(Path(sys.argv[2]), Path(sys.argv[3]), 4)))
"""


@pytest.mark.parametrize("is_closed", [True, False], ids=["closed", "silent"])
@pytest.mark.parametrize("retries", ["3", "0"])
def test_a_paused_task_outlives_its_clients_long_absence(
    s, cluster, gate, log, write_script, retries, is_closed
):
    script = write_script(CLIENT)
    shutil.copy(debuggees.__file__, script.parent)
    with (
        tunnel(cluster, script.parent) as (file, hang_up),
        subprocess.Popen(
            [sys.executable, script, file, gate, log, retries],
            env=environment(),
            stdout=subprocess.PIPE,
            text=True,
        ) as client,
    ):
        try:
            s.attach(running_task(s, "gated_noted").job_id)
            s.break_at(f"debuggees.py:{line('gated_noted')}")
            gate.touch()
            stop = s.wait(PATIENCE)
            suspend(client)
            if is_closed:
                hang_up(client)
            # Past the 15 s after which the node ends a channel with no connection.
            time.sleep(18)
            client.send_signal(signal.SIGCONT)
            if is_closed:
                assert event(s, "adopted").task_id == stop.task_id
            else:
                assert_no_stop(s, 2)
            stop.resume()
            assert (client.communicate(timeout=PATIENCE)[0], client.returncode) == ("8\n", 0)
        finally:
            client.kill()
    assert notes(log) == ["began", "ended"]
    assert "machine_lost" not in kinds(s)


@hopstep.remote
def has_two_children(gate, log):
    first = noted.options(node="n3").remote(log, 1)
    return sum(hopstep.get([first, gated_noted.options(node="n3").remote(gate, log, 2)]))


@hopstep.remote
def relaunches_late(relaunch, gate, log):
    if hopstep.current().attempt > 1:
        await_file(relaunch)
    return hopstep.get(has_two_children.options(node="n2").remote(gate, log))


def test_a_breakpoint_stops_work_that_is_yet_to_be_adopted(s, cluster, gate, log, tmp_path):
    relaunch = tmp_path / "relaunch"
    s.break_at(at("gated_noted"))
    ref, _ = stop_in(s, at("noted"), relaunches_late.options(node="n1"), relaunch, gate, log)
    cluster.kill("n1")
    event(s, "retrying")
    gate.touch()
    assert s.wait(PATIENCE).function == "gated_noted"
    relaunch.touch()
    event(s, "adopted")
    s.resume_all()
    assert (result(ref), notes(log).count("began")) == (6, 2)
