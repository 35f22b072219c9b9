"""Who may say, after a stop or a freeze, that no other store holds a later result."""

import os
import resource
import shutil
import signal
import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_missing_voters import Sitters, go_on, waiting

import hopstep
from support import PATIENCE, eventually, run_hopstep
from support.machines import TOKEN, connected, snapshot_now

PAST_A_LEASE = 3


def go_on_alone(machines):
    """Gives n0 the token, while the other voters are silent."""
    machines.start("n0")
    token = machines.hear("n0", TOKEN)[0]
    machines.kill("n0")
    machines.start("n0", options=(token,))


def test_a_copy_with_the_newest_log_is_not_written_over(make_machines):
    machines = make_machines(3)
    machines.found()
    machines.kill("n2")
    machines.order("without n2")
    roll_back = snapshot_now(machines, "n0")
    first = machines.order("paid")
    machines.kill()
    roll_back()
    subprocess.run(["chown", "-R", str(os.getuid()), machines.dir / "n1"], check=True)
    machines.start(*machines.names)
    # With no birth times, a file system cannot tell a `chown` from a copy.
    if machines.has_birth_times():
        machines.hear("n1", "n1 has later entries")
        go_on(machines)
    else:
        machines.hear("n1", "n1 answers without its store")
        go_on(machines, "n1")
    assert machines.order("paid") == first


@pytest.mark.parametrize("has_copy", [False, True], ids=["empty", "with an old copy"])
def test_a_majority_that_was_given_up_stays_down_beside_its_successors_empty_disk(
    make_machines, tmp_path, has_copy
):
    machines = make_machines(5, listed=3)
    machines.found(3)
    machines.kill()
    copy = shutil.copytree(tmp_path / "n0", tmp_path / "copy")
    go_on_alone(machines)
    machines.start("n3", "n4")
    machines.settle()
    first = machines.order("paid")
    machines.kill()
    machines.wipe("n0")
    if has_copy:
        copy.rename(tmp_path / "n0")
    machines.start("n0", "n1", "n2")
    waiting(machines, "n0")
    machines.hear("n1", "n0 answers without its store")
    machines.kill()
    machines.wipe("n0")
    machines.start("n0", "n3", "n4")
    go_on(machines, "n0")
    assert machines.order("paid") == first


def test_a_voter_whose_store_has_failed_does_not_end_the_wait(make_machines):
    machines = make_machines(3)
    machines.found()
    machines.kill("n2")
    eventually(lambda: "evicted n2" in machines.said("n0") + machines.said("n1"), PATIENCE)
    machines.order("without n2")
    roll_back = snapshot_now(machines, "n0")
    first = machines.order("paid")
    # Once it has failed, the store cannot be opened either.
    state = machines.store("n1") / "state.redb"
    aside = state.rename(state.with_name("aside"))
    state.mkdir()
    pid = machines.processes["n1"].pid
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (4096, -1))
    # Its joining makes n1 write.
    machines.kill("n0")
    machines.start("n0")
    machines.hear("n1", "has failed")
    machines.kill("n0")
    roll_back()
    machines.start("n0", "n2")
    machines.hear("n0", "n1 answers without its store")
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (-1, -1))
    machines.signal(signal.SIGSTOP, "n1")
    state.rmdir()
    aside.rename(state)
    machines.signal(signal.SIGCONT, "n1")
    assert machines.order("paid", "n0") == first


def test_voters_that_were_given_up_while_frozen_confirm_nothing(make_machines):
    machines = make_machines(3)
    machines.found()
    machines.signal(signal.SIGSTOP, "n1", "n2")
    machines.kill("n0")
    go_on_alone(machines)
    first = machines.order("paid", "n0")
    machines.kill("n0")
    machines.signal(signal.SIGCONT, "n1", "n2")
    with ThreadPoolExecutor() as pool, connected(machines.file):
        again = pool.submit(lambda: hopstep.submit(uuid.uuid4, key="paid").result(PATIENCE))
        eventually(lambda: again.done() or machines.status().get("saving_waits"), PATIENCE)
        assert not again.done()
        machines.start("n0")
        assert again.result(PATIENCE).hex == first


@pytest.mark.parametrize("ending", ["it returns", "the token"])
def test_tasks_run_on_while_thawed_voters_wait_for_the_last(make_machines, tmp_path, ending):
    machines = make_machines(3)
    machines.found()
    first = machines.order("paid")
    with connected(machines.through("n1")):
        sitters = Sitters(tmp_path, ["n1", "n2"])
        machines.signal(signal.SIGSTOP, "n1", "n2")
        machines.kill("n0")
        time.sleep(PAST_A_LEASE)
        machines.signal(signal.SIGCONT, "n1", "n2")
        waiting(machines, "n0")
        machines.start("n0") if ending == "it returns" else go_on(machines, "n0")
        assert hopstep.submit(uuid.uuid4, key="paid").result(PATIENCE).hex == first
        sitters.finish()


def test_nodes_that_were_left_behind_exit_though_they_list_each_other(make_machines):
    machines = make_machines(3)
    machines.found()
    machines.kill("n0")
    machines.order("paid")
    machines.kill()
    go_on_alone(machines)
    machines.hear("n0", "is serving")
    machines.start("n1", "n2")
    for name in "n1", "n2":
        assert machines.processes[name].wait(PATIENCE) == 1
        assert "it was given up" in machines.said(name)
        assert "may hold the only copy" in machines.said(name)
        assert machines.store(name).exists()


def test_a_restored_cluster_stops_old_nodes_that_boot_and_spares_a_running_cluster(
    make_machines, tmp_path
):
    machines, old = make_machines(4, listed=3), ("n0", "n1", "n2")
    machines.found(3)
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    run_hopstep("restore", tmp_path / "backup", "--data-dir", machines.dir / "n3")
    alone = (f"--join={machines.addresses['n3']}",)
    machines.start("n3", options=alone)
    assert "serving" not in machines.hear("n3", "is serving|another node is in one")[0]
    assert machines.order("beside the trial")
    machines.kill()
    machines.start("n3", options=alone)
    first = machines.order("paid")
    machines.start(*old)
    for name in old:
        machines.hear(name, "it was given up")
    machines.kill()
    machines.start(*old)
    machines.hear("n0", "no other node is left to ask.*n2 has a store that was given up")
    machines.start("n3", options=alone)
    assert machines.order("paid", "n3") == first
