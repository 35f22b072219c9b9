"""Open bugs in which a key gives a second value, in a cluster with no witness."""

import contextlib

import pytest
from open_bugs import expect, known

from support import PATIENCE, eventually, run_hopstep
from support.machines import TOKEN, Machines, snapshot_now
from support.proxied_links import Links


@pytest.fixture
def machines(tmp_path):
    with contextlib.closing(Machines(tmp_path, 5, listed=3)) as machines:
        yield machines


def expect_no_second_value(machines, through, first):
    """A node may wait, or give the result that was confirmed."""
    machines.hear(through, "is serving")
    if not machines.status(through).get("saving_waits"):
        expect(machines.order("paid", through), first)


@known("to them it is the loss of one voter from a running cluster")
def test_a_majority_that_was_given_up_while_only_cut_off_saves_nothing(tmp_path):
    with (
        contextlib.closing(Machines(tmp_path, 3)) as machines,
        contextlib.closing(Links(machines)) as links,
    ):
        links.found()
        links.cuts.update(frozenset(("n0", other)) for other in ("n1", "n2"))
        machines.kill("n0")
        links.start("n0", "n0")
        token = machines.hear("n0", TOKEN)[0].partition("=")[2]
        (machines.dir / "n0/accept-data-loss").write_text(token)
        expect_no_second_value(machines, "n1", machines.order("paid", "n0"))


@known("nothing can tell the old nodes of a restored cluster that is down")
def test_old_nodes_that_boot_after_a_restore_save_nothing(machines, tmp_path):
    machines.found(3)
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    machines.kill()
    run_hopstep("restore", tmp_path / "backup", "--data-dir", machines.dir / "n3")
    machines.start("n3")
    first = machines.order("paid")
    machines.kill()
    machines.start("n0", "n1", "n2")
    expect_no_second_value(machines, "n0", first)


@known("it is just like a voter that was killed as the snapshot was made")
def test_a_voter_that_is_rolled_back_with_its_memory_does_not_go_on_with_one_behind(tmp_path):
    with (
        contextlib.closing(Machines(tmp_path, 3)) as machines,
        contextlib.closing(Links(machines)) as links,
    ):
        links.found()
        notes, roll_back = machines.notes(), snapshot_now(machines, "n1")
        first = links.order_without("n2", "paid", "n0", "n1")
        roll_back()
        for note, text in notes.items():
            note.with_suffix(".old").symlink_to(text)
            note.with_suffix(".old").rename(note)
        links.start("n1", "n2")
        expect_no_second_value(machines, "n1", first)


@known("every disk, command and message is as after a power cut at the time of the snapshot")
def test_voters_that_are_all_rolled_back_and_reboot_give_no_second_value(machines):
    machines.found(3)
    roll_back = snapshot_now(machines, "n0", "n1", "n2")
    first = machines.order("paid")
    machines.reboot()
    roll_back()
    machines.start("n0", "n1", "n2")
    expect_no_second_value(machines, "n0", first)


@known("it has the disks, the command and the network of a cluster of one that never grew")
def test_a_founder_whose_whole_machine_is_rolled_back_to_when_it_was_alone_saves_nothing(tmp_path):
    with contextlib.closing(Machines(tmp_path, 3, listed=1)) as machines:
        machines.found(1)
        eventually((machines.dir / "n0/control/voters").exists, PATIENCE)
        roll_back = snapshot_now(machines, "n0")
        machines.start("n1", "n2")
        machines.settle()
        first = machines.order("paid")
        machines.reboot()
        roll_back()
        machines.file.with_name("voters-of-n0.txt").unlink()
        machines.start("n0")
        expect_no_second_value(machines, "n0", first)


@known("the old disk ran on another machine, and every disk that is in use is back")
def test_voters_that_a_replaced_stores_token_gave_up_save_nothing(machines, tmp_path):
    machines.found(3)
    machines.kill("n0")
    (tmp_path / "n0").rename(tmp_path / "n3")
    machines.start("n0")
    eventually(lambda: any(machines.store("n0").glob("mark-*")), PATIENCE)
    machines.kill()
    machines.start("n3", called="n0")
    token = machines.hear("n3", TOKEN)[0].partition("=")[2]
    (tmp_path / "n3/accept-data-loss").write_text(token)
    first = machines.order("paid")
    machines.kill()
    machines.start("n0", "n1", "n2")
    expect_no_second_value(machines, "n1", first)
