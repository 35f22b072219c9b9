"""An open bug: a crash in a shared process ends a task that was in another."""

import json
import os

from open_bugs import expect, known, outcome, result

import hopstep
from hopstep.exceptions import OutOfMemoryError
from support import PATIENCE, eventually, run_hopstep
from traces import lines, note, until

KEPT = 385 << 20


@known("each bystander gets a process of its own, even on a node with no room", always=False)
def test_bystanders_processes_leave_another_task_its_memory(make_cluster, tmp_path):
    cluster = make_cluster(1, 1, memory="512MiB")

    @hopstep.remote(num_cpus=0, max_retries=0)
    def keep():
        table = b"x" * KEPT
        until((tmp_path / "go").exists, 4 * PATIENCE)
        return len(table)

    @hopstep.remote(shares_process=True, max_retries=1)
    def wait(box):
        note(tmp_path / "began")
        return hopstep.get(box[0])

    @hopstep.remote(num_cpus=0, max_retries=0)
    def run(box):
        refs = [wait.remote(box) for _ in range(20)]
        total = hopstep.remote(lambda refs: sum(hopstep.get(refs))).remote(refs)
        until(lambda: len(lines(tmp_path / "began")) >= 20)
        hopstep.wait([hopstep.remote(os._exit).options(shares_process=True).remote(1)])
        return hopstep.get(total)

    def used():
        (node,) = json.loads(run_hopstep("top", "--json", cluster=cluster).stdout)["nodes"]
        return node["memory_used"] or 0

    kept = keep.remote()
    eventually(lambda: used() > KEPT or hopstep.wait([kept], timeout=0)[0], PATIENCE)
    _job = run.remote([kept])
    # Nothing happens if all is well.
    hopstep.wait([kept], timeout=10)
    note(tmp_path / "go")
    expect(outcome(lambda: result(kept), OutOfMemoryError), KEPT)
