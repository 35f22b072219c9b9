"""What keeps a cluster that a token or a restore gave up from saving, though it seems whole."""

import contextlib
import shutil
import signal
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_given_up_stores import assert_no_second_value, restore_on
from test_missing_voters import waiting
from test_sealed_stores import PAST_A_LEASE

import hopstep
from support import PATIENCE, eventually, run_hopstep
from support.machines import TOKEN, Machines, connected, order, snapshot_now


def give_token(machines, name):
    token = machines.hear(name, TOKEN)[0].partition("=")[2]
    (machines.dir / name / "accept-data-loss").write_text(token)


def replace_n0s_disk(make_machines, aside):
    machines = make_machines(4, listed=3)
    machines.found(3)
    machines.kill("n0")
    (machines.dir / "n0").rename(machines.dir / aside)
    machines.start("n0")
    eventually(lambda: any(machines.store("n0").glob("mark-*")), PATIENCE)
    machines.reboot()
    return machines


def test_a_machine_remembers_a_token_when_its_store_is_rolled_back(make_machines):
    machines = make_machines(3)
    machines.found()
    machines.reboot()
    roll_back = snapshot_now(machines, "n0")
    machines.start("n0")
    give_token(machines, "n0")
    first = machines.order("paid")
    machines.reboot()
    roll_back()
    machines.keeps_given_up_file = True
    machines.start("n0", "n1", "n2")
    waiting(machines, "n0")
    assert_no_second_value(machines, "n1", first)


def test_a_machine_remembers_a_token_that_its_replaced_disk_took(make_machines, tmp_path):
    machines = replace_n0s_disk(make_machines, "old")
    in_use = (tmp_path / "n0").rename(tmp_path / "new")
    (tmp_path / "old").rename(tmp_path / "n0")
    machines.start("n0")
    give_token(machines, "n0")
    first = machines.order("paid")
    machines.reboot()
    machines.wipe("n0")
    in_use.rename(tmp_path / "n0")
    machines.keeps_given_up_file = True
    machines.start("n0", "n1", "n2")
    waiting(machines, "n0")
    assert_no_second_value(machines, "n1", first)


def test_a_cluster_from_a_replaced_disk_stops_the_voters_that_it_gave_up(make_machines):
    machines = replace_n0s_disk(make_machines, "n3")
    machines.start("n3", called="n0")
    give_token(machines, "n3")
    first = machines.order("paid")
    machines.start("n0", "n1", "n2")
    for name in "n1", "n2":
        machines.hear(name, "it was given up")
    assert_no_second_value(machines, "n1", first)
    assert machines.order("paid", "n3") == first


def test_a_drained_store_takes_no_token_until_it_is_said_to_be_the_last(make_machines, tmp_path):
    machines = make_machines(3)
    machines.found()
    first = machines.order("paid")
    run_hopstep("drain", "n2", cluster=machines.file)
    machines.reboot()
    machines.start("n2")
    assert machines.hear("n2", f"{TOKEN}|after n2 was drained")[0] == "after n2 was drained"
    machines.kill()
    (tmp_path / "n2/control/drained").unlink()
    machines.start("n2")
    give_token(machines, "n2")
    assert machines.order("paid") == first


def test_a_drained_store_that_has_been_back_takes_a_token(make_machines):
    machines = make_machines(3)
    machines.found()
    first = machines.order("paid")
    run_hopstep("drain", "n2", cluster=machines.file)
    machines.kill("n2")
    machines.start("n2")
    machines.settle()
    machines.reboot()
    machines.start("n2")
    give_token(machines, "n2")
    assert machines.order("paid") == first


def test_a_machine_remembers_a_restore_until_the_operator_goes_back(make_machines, tmp_path):
    machines = make_machines(1)
    machines.keeps_given_up_file = True
    machines.found()
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    later = machines.order("later")
    machines.reboot()
    old = (tmp_path / "n0").rename(tmp_path / "old")
    restore_on(machines, "n0")
    machines.reboot()
    machines.wipe("n0")
    old.rename(tmp_path / "n0")
    machines.start("n0")
    assert "serving" not in machines.hear("n0", "is serving|n0 has a store that was given up")[0]
    machines.kill()
    machines.file.with_name("given-up-by-n0.txt").unlink()
    machines.start("n0")
    assert machines.order("later") == later


def test_a_client_refuses_an_earlier_restore_and_follows_a_later_one(make_machines, tmp_path):
    machines = make_machines(1)
    machines.found()
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    machines.kill()
    machines.wipe("n0")
    restore_on(machines, "n0")
    run_hopstep("credentials", "issue", "ada", "--out", tmp_path / "ada", cluster=machines.file)
    machines.kill()
    earlier = (tmp_path / "n0").rename(tmp_path / "earlier")
    restore_on(machines, "n0")
    assert order(tmp_path / "ada/cluster.json", "paid")
    machines.kill()
    machines.wipe("n0")
    earlier.rename(tmp_path / "n0")
    machines.start("n0")
    machines.settle()
    with pytest.raises(ConnectionError, match="a restored cluster has replaced"):
        order(machines.file, "paid")


@pytest.mark.parametrize("how", ["it was stopped", "they were frozen"])
def test_voters_wait_for_a_former_voter_that_has_had_a_token(make_machines, how):
    machines, voters = make_machines(4, listed=3), ["n1", "n2", "n3"]
    machines.found(3)
    machines.stop("n0") if how == "it was stopped" else machines.kill("n0")
    machines.start("n3")
    machines.settle()
    eventually(lambda: all(machines.voters(name) == voters for name in voters), PATIENCE)
    machines.kill() if how == "it was stopped" else machines.signal(signal.SIGSTOP, *voters)
    machines.start("n0")
    give_token(machines, "n0")
    first = machines.order("paid", "n0")
    machines.kill("n0")
    machines.start(*voters) if how == "it was stopped" else machines.signal(signal.SIGCONT, *voters)
    assert_no_second_value(machines, "n1", first)
    waiting(machines, "n0")


@pytest.mark.parametrize("count", [1, 3])
def test_voters_that_wake_leave_a_restored_cluster_a_second_to_call(make_machines, count):
    machines = make_machines(count)
    machines.found()
    with connected(machines.file), ThreadPoolExecutor() as pool:
        hopstep.submit(uuid.uuid4).result(PATIENCE)
        machines.signal(signal.SIGSTOP, *machines.names)
        saving = pool.submit(hopstep.submit, uuid.uuid4)
        time.sleep(PAST_A_LEASE)
        woken_at = time.monotonic()
        machines.signal(signal.SIGCONT, *machines.names)
        job = saving.result(PATIENCE)
        assert time.monotonic() - woken_at >= 1
        assert job.result(PATIENCE)


def test_a_restored_cluster_stops_an_old_node_whose_machine_has_run_a_trial(
    make_machines, tmp_path
):
    machines = make_machines(2, listed=1)
    machines.found(1)
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    machines.kill()
    with contextlib.closing(Machines(tmp_path / "trial", 1)) as trial:
        trial.addresses = machines.addresses
        shutil.copy(machines.file, trial.file)
        trial.found()
        first = restore_on(machines, "n1")
    machines.start("n0")
    machines.hear("n0", "it was given up")
    assert_no_second_value(machines, "n0", first)
