"""Slips and faults that must not leave a cluster without what its witness gives it."""

import json
import shutil
import subprocess
import time

import pytest

import hopstep
from hopstep.exceptions import RefusedError
from support import PATIENCE, run_hopstep
from support.machines import TOKEN, connected, snapshot_now
from support.witnessed import AWAY, REFUSED, assert_refused, wait_of


@pytest.fixture
def make(make_machines, tmp_path):
    (tmp_path / "witness").mkdir()
    return lambda count: make_machines(count, witness=tmp_path / "witness")


def create(folder, *words):
    return run_hopstep("credentials", "create", "--dir", folder, *words, check=False)


def test_several_hosts_need_a_witness_or_the_operators_word(tmp_path):
    hosts = "--node=n0=192.0.2.1:7411", "--node=n1=192.0.2.2:7411"
    refused = create(tmp_path / "a", *hosts)
    assert refused.returncode == 1
    assert "--witness DIR" in refused.stderr
    assert "--no-witness" in refused.stderr
    assert not (tmp_path / "a").exists()
    assert create(tmp_path / "a", *hosts, "--no-witness", f"--witness={tmp_path}").returncode == 2
    assert create(tmp_path / "a", *hosts, "--no-witness").returncode == 0
    assert create(tmp_path / "b", *hosts, f"--witness={tmp_path}").returncode == 0
    assert json.loads((tmp_path / "b/cluster.json").read_text())["witness"] == str(tmp_path)


@pytest.mark.parametrize(
    "hosts", [("192.0.2.1", "192.0.2.1"), ("127.0.0.1", "127.9.9.9", "[::1]", "localhost")]
)
def test_one_host_needs_neither(tmp_path, hosts):
    nodes = [f"--node=n{at}={host}:{7411 + at}" for at, host in enumerate(hosts)]
    assert create(tmp_path, *nodes).returncode == 0


def take_new_credentials(machines, *words):
    nodes = [f"--node={name}={address}" for name, address in machines.addresses.items()]
    shutil.rmtree(machines.file.parent)
    assert create(machines.file.parent, *nodes, *words).returncode == 0


def start_on_copy(machines, folder):
    machines.wipe("n0")
    shutil.copytree(folder, machines.dir / "n0")
    machines.start("n0")
    (machines.dir / "n0/accept-data-loss").write_text(machines.hear("n0", TOKEN)[0][-8:])
    machines.hear("n0", "is serving")


@pytest.mark.parametrize("was_moved", [False, True], ids=["as founded", "moved before"])
def test_new_credentials_keep_the_witness(make, tmp_path, was_moved):
    machines = make(1)
    machines.found()
    machines.order("early")
    machines.kill()
    shutil.copytree(tmp_path / "n0", tmp_path / "copy")
    if was_moved:
        start_on_copy(machines, tmp_path / "copy")
        machines.order("moved")
        machines.kill()
    take_new_credentials(machines)
    roll_back = snapshot_now(machines, "n0")
    (tmp_path / "witness").rename(tmp_path / "away")
    machines.start("n0")
    wait_of(machines, AWAY)
    (tmp_path / "away").rename(tmp_path / "witness")
    machines.order("paid")
    machines.reboot()
    roll_back()
    machines.start("n0")
    machines.hear("n0", "is serving")
    assert_refused(machines.file, "paid")
    if was_moved:
        # So is a copy, whose era the move has ended.
        machines.kill()
        start_on_copy(machines, tmp_path / "copy")
        assert_refused(machines.file, "paid")


@pytest.mark.parametrize("trial", ["a copy", "--no-witness"])
def test_a_trial_with_new_credentials_leaves_the_witness_alone(make, tmp_path, trial):
    machines = make(1)
    machines.found()
    machines.order("early")
    machines.kill()
    before = sorted((tmp_path / "witness").rglob("*"))
    if trial == "a copy":
        take_new_credentials(machines)
        start_on_copy(machines, shutil.copytree(tmp_path / "n0", tmp_path / "copy"))
    else:
        take_new_credentials(machines, trial)
        machines.start("n0")
    machines.order("tried")
    assert machines.status()["witness"] is None
    assert sorted((tmp_path / "witness").rglob("*")) == before


def test_a_rollback_undoes_no_revocation_while_a_voter_is_missing(make, tmp_path):
    machines = make(3)
    machines.found()
    machines.order("early")
    run_hopstep("credentials", "issue", "ada", "--out", tmp_path / "ada", cluster=machines.file)
    roll_back = snapshot_now(machines, *machines.names)
    run_hopstep("credentials", "revoke", "ada", cluster=machines.file)
    machines.reboot()
    roll_back()
    machines.file.with_name("revoked.txt").unlink()
    machines.start("n0", "n1")
    machines.hear("n0", "is serving")
    refused = run_hopstep("status", cluster=tmp_path / "ada/cluster.json", check=False)
    assert "revoked" in refused.stderr


def test_a_leader_whose_mount_is_read_only_hands_on(make, tmp_path):
    if subprocess.run(["unshare", "--mount", "true"], check=False).returncode:
        pytest.skip("it needs mount namespaces")
    machines, witness = make(3), tmp_path / "witness"
    mounted = "unshare", "--mount", "sh", "-c", 'mount --bind "$0" "$0" && exec "$@"', str(witness)
    machines.start("n0", options=("--found",), before=mounted)
    machines.start("n1", "n2", before=mounted)
    machines.settle()
    first = machines.order("paid")
    enter = "nsenter", "--mount", f"--target={machines.pids()[machines.leader()]}"
    subprocess.run([*enter, "mount", "-o", "remount,bind,ro", witness], check=True)
    assert machines.order("paid") == first


def test_a_cancel_that_cannot_be_saved_raises(make, tmp_path):
    machines, witness = make(1), tmp_path / "witness"
    machines.found()
    machines.order("first")
    shutil.copytree(witness, tmp_path / "old")
    with connected(machines.file):
        for _ in range(4):
            hopstep.submit(abs, 1).result(PATIENCE)
        job = hopstep.submit(time.sleep, 600)
        witness.rename(tmp_path / "right")
        (tmp_path / "old").rename(witness)
        wait_of(machines, REFUSED)
        with pytest.raises(RefusedError, match="its cancellation is not saved"):
            job.cancel()
