"""Open bugs in reserving memory."""

import time

from open_bugs import expect, known, result

import hopstep
from support import PATIENCE, eventually
from traces import lines, note


@known("two jobs may each have reserved what the other's child needs", always=False)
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

    @hopstep.remote(memory=100 << 20, node="n1")
    def parent():
        return hopstep.get(child.remote())

    make_cluster(2, 4, memory="1G")
    first = holder.remote()
    eventually(lambda: lines(tmp_path / "began"), PATIENCE)
    # For the node to measure its memory.
    time.sleep(2)
    expect(result([first, parent.remote()])[1], True)
