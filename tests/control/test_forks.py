"""Voters that go on from disks that were rolled back never mix their log with a later disk's."""

import resource
import shutil
import subprocess
import time

import pytest
from test_missing_voters import Sitters, waiting

import hopstep
from hopstep.exceptions import RefusedError
from support import PATIENCE, eventually, run_hopstep
from support.machines import connected, snapshot_now
from support.witnessed import point, wait_of

OLD, NEW = ("n0", "n1", "n2"), ("n3", "n4", "n5")
KEPT_OUT = "the voters have gone on from disks that were rolled back"
PARTED = "has other jobs or results than"


def grow_and_roll_two_back(machines):
    """n2 is off as the cluster grows, so it needs no rollback to be old. Gives a later result."""
    only_old = tuple(f"--join={machines.addresses[name]}" for name in OLD)
    machines.found(3, options=only_old)
    machines.order("early")
    machines.kill("n2")
    roll_back = snapshot_now(machines, "n0", "n1")
    machines.start(*NEW)
    eventually(lambda: machines.voters() == ["n0", "n1", *NEW], PATIENCE)
    eventually(lambda: not any(it["behind"] for it in machines.status()["nodes"]), PATIENCE)
    result = machines.order("paid")
    machines.reboot()
    roll_back()
    return result


def expect_kept_out(machines, name):
    assert machines.processes.pop(name).wait(PATIENCE) == 1
    assert KEPT_OUT in machines.said(name)


def test_three_voters_from_before_the_growth_wait_for_the_nodes_that_they_list(make_machines):
    machines = make_machines(6)
    result = grow_and_roll_two_back(machines)
    machines.start("n0", "n1")
    # It was off, so nobody has told it of the new nodes.
    machines.start("n2", options=(f"--join={machines.addresses['n0']}",))
    waits = wait_of(machines, "saving waits for")
    assert sorted(waits["missing"]) == sorted(machines.addresses[name] for name in NEW)
    assert "may be from before others on their join list had votes" in waits["notice"]
    machines.start(*NEW)
    assert machines.order("paid") == result


def test_later_disks_that_nobody_lists_stay_out_and_keep_their_results(make_machines):
    machines = make_machines(6, listed=3)
    result = grow_and_roll_two_back(machines)
    machines.start(*OLD)
    since = machines.order("since")
    machines.start(*NEW)
    for name in NEW:
        expect_kept_out(machines, name)
    assert machines.order("since") == since
    # As the error says.
    machines.kill()
    machines.start(*NEW)
    run_hopstep(*waiting(machines, *OLD)["command"].split()[1:], cluster=machines.through("n3"))
    assert machines.order("paid", "n3") == result


@pytest.mark.parametrize("has_witness", [False, True], ids=["no witness", "refused"])
def test_later_disks_that_are_put_back_one_by_one_are_not_written_over(
    make_machines, tmp_path, has_witness
):
    (tmp_path / "witness").mkdir()
    machines = make_machines(3, witness=tmp_path / "witness" if has_witness else None)
    machines.found()
    machines.order("early")
    roll_back = snapshot_now(machines, *OLD)
    result = machines.order("paid")
    machines.reboot()
    later = {name: snapshot_now(machines, name) for name in OLD}
    roll_back()
    machines.start(*OLD)
    machines.settle()
    machines.kill("n2")
    later["n2"]()
    machines.start("n2")
    expect_kept_out(machines, "n2")
    machines.reboot()
    later["n0"](), later["n1"]()
    machines.start(*OLD)
    assert machines.order("paid") == result


def test_a_leader_with_no_majority_turns_no_later_disk_away(make_machines):
    machines = make_machines(3)
    machines.found()
    machines.order("early")
    roll_back = snapshot_now(machines, *OLD)
    result = machines.order("paid")
    machines.reboot()
    later = {name: snapshot_now(machines, name) for name in OLD}
    roll_back()
    machines.start(*OLD)
    machines.order("since")
    leader = machines.leader()
    one, other = set(OLD) - {leader}
    machines.kill(one, other)
    later[one]()
    machines.start(one)
    machines.hear(one, "has a store that has parted from this node's")
    with pytest.raises(subprocess.TimeoutExpired):
        machines.processes[one].wait(4)
    machines.reboot()
    later[leader](), later[other]()
    machines.start(*OLD)
    assert machines.order("paid") == result


def test_a_later_store_that_had_no_vote_is_set_aside_and_its_node_joins(make_machines):
    machines = make_machines(5, listed=3)
    machines.found(3)
    machines.order("early")
    roll_back = snapshot_now(machines, *OLD)
    machines.start("n4")
    machines.hear("n4", "is serving")
    # Three voters become five at once, so n3 gets no vote while n4 has no room for a store.
    resource.prlimit(machines.processes["n4"].pid, resource.RLIMIT_FSIZE, (1 << 16, -1))
    machines.start("n3")
    eventually(lambda: any(machines.store("n3").glob("mark-*")), PATIENCE)
    machines.reboot()
    roll_back()
    machines.start(*OLD)
    since = machines.order("since")
    machines.start("n3")
    assert machines.order("since", "n3") == since
    eventually(lambda: any(machines.dir.glob("n3/control/store.forked-*/log.redb")), PATIENCE)


def test_a_voter_that_ran_on_while_the_others_rebooted_keeps_its_tasks(make_machines, tmp_path):
    machines = make_machines(3)
    machines.found()
    result, survivor = machines.order("paid"), machines.leader()
    others = set(OLD) - {survivor}
    with connected(machines.through(survivor)):
        sitters = Sitters(tmp_path, [survivor])
        machines.kill(*others)
        for note in machines.notes():
            note.unlink()
        machines.start(*others)
        machines.settle()
        sitters.finish()
    assert machines.order("paid") == result
    assert machines.said(survivor).count("is serving") == 1


def test_no_result_expires_while_the_witness_is_away(make_machines, tmp_path):
    witness, retention = tmp_path / "witness", 8
    witness.mkdir()
    machines = make_machines(1, witness=witness)
    machines.found(options=(f"--retention={retention}s",))
    result = machines.order("paid")
    shutil.move(witness, tmp_path / "away")
    eventually(lambda: machines.status().get("saving_waits"), PATIENCE)
    time.sleep(retention + 2)
    shutil.move(tmp_path / "away", witness)
    assert machines.order("paid") == result


def test_stores_that_have_parted_unseen_save_and_serve_nothing(make_machines, tmp_path):
    """Machines that go back with their memory all seem intact, so they begin no branch."""
    machines = make_machines(3)
    machines.found()
    machines.order("early")
    machines.kill()
    notes, roll_back = machines.notes(), snapshot_now(machines, *OLD)
    machines.start(*OLD, before=("env", "HOPSTEP_LOG=info"))
    machines.order("paid")
    with connected(machines.file):
        # A checkpoint follows 32 MiB of log, and Raft never looks behind one.
        hopstep.submit(len, bytes(33 << 20)).result(PATIENCE)
    machines.hear("n2", "BuildSnapshotDone")
    machines.kill()
    later = snapshot_now(machines, "n2")
    roll_back()
    for note, text in notes.items():
        point(note, text)
    machines.start(*OLD)
    since = machines.order("paid")
    machines.kill("n2")
    later()
    machines.start("n2")
    assert wait_of(machines, PARTED)["command"] is None
    with connected(machines.file), pytest.raises(RefusedError, match=PARTED):
        hopstep.submit(abs, -1, key="paid")
    for words in ("backup", tmp_path / "backup"), ("jobs", "--saved"):
        assert PARTED in run_hopstep(*words, cluster=machines.file, check=False).stderr
    machines.kill("n2")
    eventually(lambda: machines.status().get("saving_waits", "no answer") is None, PATIENCE)
    assert machines.order("paid") == since
