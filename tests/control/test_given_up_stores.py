"""A store that the cluster has gone on without gives no key a second value."""

import contextlib
import os
import shutil
import subprocess
import sys
import uuid

import pytest
from test_missing_voters import go_on, waiting

import hopstep
from hopstep.exceptions import ObjectLostError
from support import PATIENCE, environment, eventually, run_hopstep
from support.machines import TOKEN, connected, order, snapshot_now
from traces import note, until


def assert_no_second_value(machines, through, first):
    """The node may be down or wait. One that saves would have answered in this time."""
    program = "import hopstep, uuid; print(hopstep.submit(uuid.uuid4, key='paid').result().hex)"
    words, env = [sys.executable, "-c", program], environment(machines.through(through))
    with contextlib.suppress(subprocess.TimeoutExpired):
        done = subprocess.run(
            words, env=env, capture_output=True, text=True, timeout=5, check=False
        )
        assert done.stdout.strip() == first or "ConnectionError" in done.stderr, done


def give_n0s_vote_to_a_spare(make_machines):
    machines = make_machines(4, listed=3)
    machines.found(3)
    machines.start("n3")
    machines.kill("n0")
    machines.settle()
    eventually(lambda: machines.voters() == ["n1", "n2", "n3"], PATIENCE)
    return machines


def test_voters_that_a_former_voters_token_gave_up_save_nothing(make_machines):
    machines = give_n0s_vote_to_a_spare(make_machines)
    machines.kill()
    machines.start("n0")
    token = machines.hear("n0", TOKEN)[0].partition("=")[2]
    (machines.dir / "n0/accept-data-loss").write_text(token)
    first = machines.order("paid")
    machines.kill()
    machines.start("n1", "n2", "n3")
    machines.hear("n1", "is serving")
    assert machines.status()["saving_waits"]["missing"] == ["n0"]
    assert_no_second_value(machines, "n1", first)
    machines.start("n0")
    machines.hear("n1", "it was given up")


@pytest.mark.parametrize("how", ["it joined before", "it comes late", "the token"])
def test_the_wait_for_a_former_voter_ends_for_good(make_machines, how):
    machines = give_n0s_vote_to_a_spare(make_machines)
    if how == "it joined before":
        machines.start("n0")
        machines.settle()
    first = machines.order("paid")
    if how != "it joined before":
        machines.reboot()
        machines.start("n1", "n2", "n3")
        assert "a former voter's store" in waiting(machines, "n0")["notice"]
        if how == "the token":
            go_on(machines, "n0")
        else:
            machines.start("n0")
        assert machines.order("paid") == first
        machines.settle()
    machines.reboot()
    # Three voters also wait for any node that they list.
    machines.start("n1", "n2", "n3", options=(f"--join={machines.addresses['n1']}",))
    assert machines.order("paid") == first


@pytest.mark.parametrize("moved", ["the vote", "the folders"])
def test_a_restored_cluster_stops_old_nodes_that_moved_after_the_backup(
    make_machines, tmp_path, moved
):
    machines = make_machines(3, listed=2)
    machines.found(2)
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    if moved == "the vote":
        machines.stop("n0")
        machines.start("n0")
        machines.settle()
        eventually(lambda: not machines.store("n0").exists(), PATIENCE)
    machines.kill()
    if moved == "the folders":
        shutil.copytree((tmp_path / "n0").rename(tmp_path / "n0.old"), tmp_path / "n0")
        machines.start("n0", "n1")
        machines.settle()
        machines.kill()
    run_hopstep("restore", tmp_path / "backup", "--data-dir", tmp_path / "n2")
    machines.start("n2", options=(f"--join={machines.addresses['n2']}",))
    first = machines.order("paid")
    machines.start("n0", "n1")
    machines.hear("n1" if moved == "the vote" else "n0", "it was given up")
    assert_no_second_value(machines, "n1", first)


def restore_on(machines, name):
    run_hopstep("restore", machines.dir / "backup", "--data-dir", machines.dir / name)
    machines.start(name, options=(f"--join={machines.addresses[name]}",))
    return machines.order("paid", name)


def test_a_node_that_is_called_tells_voters_that_joined_after_the_backup(make_machines, tmp_path):
    machines = make_machines(3, listed=1)
    machines.found(1)
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    machines.start("n1")
    machines.settle()
    machines.stop("n0")
    machines.start("n0", options=(f"--join={machines.addresses['n1']}",))
    machines.settle()
    eventually(lambda: not machines.store("n0").exists(), PATIENCE)
    machines.kill()
    restore_on(machines, "n2")
    machines.start("n0", "n1")
    machines.hear("n1", "it was given up")


def test_a_second_restore_of_a_backup_stops_the_first(make_machines, tmp_path):
    machines = make_machines(2, listed=1)
    machines.found(1)
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    machines.kill()
    machines.wipe("n0")
    restore_on(machines, "n0")
    run_hopstep("restore", tmp_path / "backup", "--data-dir", tmp_path / "n1")
    alone = (f"--join={machines.addresses['n1']}",)
    machines.start("n1", options=alone)
    assert "serving" not in machines.hear("n1", "is serving|another node is in one")[0]
    machines.kill()
    machines.start("n1", options=alone)
    newest = machines.order("paid")
    machines.start("n0")
    machines.hear("n0", "it was given up")
    assert machines.order("paid", "n1") == newest


def test_a_trial_with_its_own_credentials_leaves_productions_file_alone(make_machines, tmp_path):
    machines = make_machines(2, listed=1)
    machines.found(1)
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    trial, address = tmp_path / "trial", machines.addresses["n1"]
    run_hopstep("credentials", "create", "--dir", trial, f"--node=n1={address}")
    run_hopstep("restore", tmp_path / "backup", "--data-dir", tmp_path / "n1")
    machines.start("n1", options=(f"--credential={trial}/node.pem", f"--join={address}"))
    machines.hear("n1", "is serving")
    assert order(machines.file, "paid")


def test_a_drained_voter_is_not_awaited_once_another_has_its_vote(make_machines):
    machines = make_machines(4, listed=3)
    machines.found(3)
    run_hopstep("drain", "n2", cluster=machines.file)
    machines.kill("n2")
    machines.start("n3")
    machines.settle()
    eventually(lambda: machines.voters() == ["n0", "n1", "n3"], PATIENCE)
    first = machines.order("paid")
    machines.reboot()
    # Three voters also wait for any node that they list.
    machines.start("n0", "n1", "n3", options=(f"--join={machines.addresses['n1']}",))
    assert machines.order("paid") == first


def test_a_client_with_the_restored_clusters_file_refuses_the_old_nodes(make_machines, tmp_path):
    machines = make_machines(1)
    machines.found()
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    machines.kill()
    old = (tmp_path / "n0").rename(tmp_path / "old")
    run_hopstep("restore", tmp_path / "backup", "--data-dir", tmp_path / "n0")
    machines.start("n0")
    machines.settle()
    assert order(machines.file, "paid")
    run_hopstep("credentials", "issue", "ada", "--out", tmp_path / "ada", cluster=machines.file)
    machines.kill()
    machines.wipe("n0")
    old.rename(tmp_path / "n0")
    machines.start("n0")
    machines.settle()
    for file in (machines.file, tmp_path / "ada/cluster.json"):
        with pytest.raises(ConnectionError, match="a restored cluster has replaced"):
            order(file, "paid")


def test_a_founder_that_lists_nobody_saves_nothing_after_a_rollback_and_a_reboot(make_machines):
    machines = make_machines(3, listed=1)
    machines.found(1)
    eventually((machines.dir / "n0/control/voters").exists, PATIENCE)
    roll_back = snapshot_now(machines, "n0")
    machines.start("n1", "n2")
    machines.settle()
    first = machines.order("paid")
    machines.reboot()
    roll_back()
    machines.start("n0")
    machines.hear("n0", "is serving")
    assert machines.status()["saving_waits"]["missing"] == ["any node that joined later"]
    machines.start("n1", "n2")
    machines.settle()
    assert machines.order("paid", "n1") == first


def test_a_founder_that_could_forget_other_nodes_takes_none_until_it_lists_one(make_machines):
    machines = make_machines(2, listed=1)
    mount = 'mount --bind -o ro "$0" "$0" && exec "$@"'
    read_only = ("unshare", "-rm", "sh", "-c", mount, str(machines.file.parent))
    if subprocess.run([*read_only, "true"], check=False).returncode:
        pytest.skip("this machine allows no user namespace")
    machines.found(1)
    machines.kill()
    machines.start("n0", before=read_only)
    machines.start("n1")
    assert "cannot write" in machines.hear("n1", "is serving|cannot join yet.*")[0]
    machines.kill("n0")
    machines.start("n0", before=read_only, options=(f"--join={machines.addresses['n1']}",))
    machines.settle()


def test_a_token_after_a_rollback_of_every_voter_spares_the_tasks_beside_a_lost_job(
    make_machines, tmp_path
):
    def sit(gate):
        note(tmp_path / f"{gate}.began")
        until((tmp_path / gate).exists, 600)
        return os.getpid()

    machines, voters = make_machines(4, listed=3), ("n0", "n1", "n2")
    machines.found(3)
    machines.start("n3")
    machines.settle()
    roll_back = snapshot_now(machines, *voters)
    sitter = hopstep.remote(node="n3", num_cpus=0, max_retries=0)(sit)
    with connected(machines.through("n3")):
        job, plain = hopstep.submit(sitter, "job"), sitter.remote("plain")
        eventually((tmp_path / "plain.began").exists, PATIENCE)
        machines.kill(*voters)
        roll_back()
        machines.start(*voters)
        assert "have been rolled back" in waiting(machines)["notice"]
        go_on(machines)
        hopstep.submit(uuid.uuid4).result(PATIENCE)
        note(tmp_path / "job")
        with pytest.raises(ObjectLostError):
            job.result(PATIENCE)
        note(tmp_path / "plain")
        assert hopstep.get(plain, timeout=PATIENCE)
