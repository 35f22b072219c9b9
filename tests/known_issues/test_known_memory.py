"""Open bugs in reserving memory."""

import os
import time

from open_bugs import expect, known, outcome, result

import hopstep
from hopstep.exceptions import GetTimeoutError, OutOfMemoryError
from support import PATIENCE, eventually, run_script
from traces import lines, note, until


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


@known("each batch's next child passes, as the other batch's is in the way too", always=False)
def test_a_reservation_passes_two_batches_whose_parents_have_one(
    make_cluster, write_script, tmp_path
):
    cluster = make_cluster(1, 4, memory="2GiB")
    script = write_script("""
        import pathlib, sys, time, hopstep

        @hopstep.remote(memory=700 << 20)
        def part(mark, seconds):
            mark.touch()
            time.sleep(seconds)

        @hopstep.remote(memory=64 << 20)
        def batch(mark, seconds):
            for _ in range(1000):
                hopstep.get(part.remote(mark, seconds))

        for seconds in 0.7, 1.9:
            hopstep.submit(batch, pathlib.Path(sys.argv[1], str(seconds)), seconds)
    """)
    run_script(script, tmp_path, cluster=cluster)
    eventually(lambda: (tmp_path / "0.7").exists() and (tmp_path / "1.9").exists(), PATIENCE)
    ref = hopstep.remote(abs).options(memory=1400 << 20).remote(-1)
    expect(outcome(lambda: hopstep.get(ref, timeout=15), GetTimeoutError), 1)


@known("a node cannot spill a result that is on its way to the store", always=False)
def test_saved_results_end_no_other_task(make_cluster, tmp_path):
    @hopstep.remote(max_retries=0)
    def keep():
        table = b"x" * (540 << 20)
        note(tmp_path / "filled")
        return until((tmp_path / "go").exists, 4 * PATIENCE) and len(table) >> 20

    cluster = make_cluster(1, 2, memory="1GiB")
    kept = keep.remote()
    eventually((tmp_path / "filled").exists, PATIENCE)
    for job in [hopstep.submit(hopstep.remote(os.urandom), 100 << 20) for _ in range(6)]:
        outcome(lambda job=job: job.result(4 * PATIENCE), OutOfMemoryError)
    note(tmp_path / "go")
    got = outcome(lambda: result(kept), OutOfMemoryError)
    # Its store takes over 1 GB.
    hopstep.shutdown()
    cluster.kill("n0")
    cluster.wipe("n0")
    expect(got, 540)
