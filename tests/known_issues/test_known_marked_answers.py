"""Open bugs: a task under a session gives another answer than it would with none."""

import os
import time

import pytest
from open_bugs import crash_first_attempt, expect, known, new_session, outcome, result

import hopstep
from hopstep.exceptions import TaskCancelledError
from support import PATIENCE, eventually, run_script, stop_in
from traces import note

pytestmark = pytest.mark.debugger


def think():
    pass


@known(
    "a child runs on while its parent is paused, and a cancel does nothing to one that has ended"
)
def test_a_paused_tasks_cancel_is_in_time_for_its_child(cluster):
    @hopstep.remote(num_cpus=0)
    def child():
        time.sleep(5)
        raise KeyError

    @hopstep.remote(num_cpus=0)
    def parent():
        ref = child.remote()
        think()
        hopstep.cancel(ref)
        return outcome(lambda: hopstep.get(ref), TaskCancelledError, KeyError)

    def has_child():
        return any(it.function == "child" for it in s.tasks(hopstep.job(ref).id))

    assert result(parent.remote()) == "TaskCancelledError"
    with new_session() as s:
        ref, stop = stop_in(s, "think", parent)
        eventually(has_child, PATIENCE, "the child")
        eventually(lambda: not has_child(), PATIENCE, "the child's end")
        stop.resume()
        expect(result(ref), "TaskCancelledError")


@known("marked tasks run in the session's own workers")
def test_a_marked_task_finds_what_an_unmarked_one_left_in_a_module(make_cluster, write_script):
    write_script("SEEN = []\ndef see():\n    SEEN.append(1)\n    return len(SEEN)\n", "tally.py")
    script = write_script("""
        import hopstep, tally
        from hopstep.debug import Session
        hopstep.per_worker("tally.SEEN")
        see = hopstep.remote(tally.see)
        print(hopstep.get(see.remote()), hopstep.get(see.remote()))
        with Session() as s:
            s.break_at("no_such_function")
            with s.marking():
                print(hopstep.get(see.remote()))
    """)
    plain, marked = run_script(script, cluster=make_cluster(1, 1)).stdout.splitlines()
    assert plain == "1 2"
    expect(marked, "3")


@known("an adopted task's worker is not told its new id")
def test_an_adopted_task_has_the_id_that_its_new_parent_launched(make_cluster, tmp_path):
    @hopstep.remote
    def child():
        think()
        return hopstep.current().task_id

    @hopstep.remote
    def parent():
        ref = child.remote()
        note(tmp_path / "pids", os.getpid())
        return hopstep.get(ref) in repr(ref)

    make_cluster(2, 2)
    assert result(parent.remote())
    (tmp_path / "pids").unlink()
    with new_session() as s:
        ref, stop = stop_in(s, "think", parent)
        crash_first_attempt(tmp_path / "pids")
        eventually(lambda: "adopted" in {it.kind for it in s.events()}, PATIENCE, "the adoption")
        stop.resume()
        expect(result(ref), True)
