"""Open bugs in reserving memory."""

import time

from open_bugs import expect, known, result

import hopstep
from support import PATIENCE, eventually
from traces import lines, note, until


@known("a task that waits may be waiting for the one that lacks memory", always=False)
def test_another_jobs_child_stays_out_of_a_waiting_tasks_memory(make_cluster, tmp_path):
    @hopstep.remote(memory=700 << 20, node="n0")
    def holder():
        note(tmp_path / "began")
        for _ in range(20):
            hopstep.get(hopstep.remote(time.sleep).options(node="n1").remote(0.3))
        note(tmp_path / "ended")

    @hopstep.remote(memory=700 << 20, node="n0")
    def child():
        return (tmp_path / "ended").exists()

    @hopstep.remote(node="n1")
    def parent():
        return hopstep.get(child.remote())

    make_cluster(2, 4, memory="1G")
    first = holder.remote()
    eventually(lambda: lines(tmp_path / "began"), PATIENCE)
    # For the node to measure its memory.
    time.sleep(2)
    expect(result([first, parent.remote()])[1], True)


@known("a task that polls is not blocked, so its job does not count as stalled", always=False)
def test_a_parent_that_polls_gets_a_child_that_does_not_fit_beside_it(make_cluster):
    @hopstep.remote(memory=600 << 20)
    def parent():
        # For the node to measure its memory.
        time.sleep(2)
        ref = hopstep.remote(memory=600 << 20)(abs).remote(-2)
        has_run = bool(until(lambda: hopstep.wait([ref], timeout=0)[0], 6))
        assert hopstep.get(ref) == 2
        return has_run

    make_cluster(1, 4, memory="1G")
    expect(result(parent.remote()), True)
