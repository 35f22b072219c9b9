"""With a witness, a cluster that was rolled back or replaced gives no key a second value.

`tests/known_issues` has the same faults for a cluster with none.
"""

import contextlib
import shutil
import uuid

import pytest

import hopstep
from hopstep.exceptions import RefusedError
from support import PATIENCE, eventually, run_hopstep
from support.machines import TOKEN, connected, order, snapshot_now
from support.proxied_links import Links
from support.restores import clients_file, restore, start_alone
from support.witnessed import AWAY, REFUSED, assert_refused, give_token, wait_of


@pytest.fixture
def make(make_machines, tmp_path):
    (tmp_path / "witness").mkdir()
    return lambda count, listed=None: make_machines(count, listed, tmp_path / "witness")


@pytest.fixture
def backed_up(make, tmp_path):
    """A cluster of one, which is down."""
    machines = make(2, listed=1)
    machines.keeps_given_up_file = True
    machines.found(1)
    machines.order("before the backup")
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    machines.kill()
    return machines


def refuses(machines, name, key):
    machines.hear(name, "is serving")
    assert_refused(machines.through(name), key)


def take_token(machines, name):
    (machines.dir / name / "accept-data-loss").write_text(machines.hear(name, TOKEN)[0][-8:])
    machines.hear(name, "is serving")


def test_old_nodes_that_boot_after_a_restore(make, tmp_path):
    machines = make(4, listed=3)
    machines.found(3)
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    with connected(machines.file):
        lost = hopstep.submit(uuid.uuid4, key="paid")
        lost.result(PATIENCE)
    machines.kill()
    restore(machines, "backup", "n3")
    first = machines.order("paid")
    machines.kill()
    machines.start("n0", "n1", "n2")
    refuses(machines, "n0", "paid")
    with connected(machines.file), pytest.raises(RefusedError, match=REFUSED):
        hopstep.job(lost.id).result(PATIENCE)
    refused = run_hopstep("backup", tmp_path / "backup", cluster=machines.file, check=False)
    assert REFUSED in refused.stderr
    machines.kill()
    start_alone(machines, "n3")
    assert machines.order("paid") == first


def test_a_running_client_that_comes_back_to_the_old_nodes(backed_up):
    start_alone(backed_up, "n0")
    with hopstep.init(str(backed_up.file)):
        backed_up.kill()
        restore(backed_up, "backup", "n1")
        backed_up.kill()
        start_alone(backed_up, "n0")
        with pytest.raises(RefusedError, match=REFUSED):
            hopstep.submit(abs, -1)


def test_an_abandoned_restore_that_was_made_later_than_its_successor(backed_up):
    """The clocks put these two in the wrong order, as they do when one is ahead."""
    backed_up.wipe("n0")
    run_hopstep("restore", backed_up.dir / "backup", "--data-dir", backed_up.dir / "n0")
    restore(backed_up, "backup", "n1")
    backed_up.kill()
    assert start_alone(backed_up, "n0") == "is serving"
    file = clients_file(backed_up)
    first = order(file, "key")
    backed_up.kill()
    start_alone(backed_up, "n1")
    assert_refused(file, "key")
    backed_up.kill()
    start_alone(backed_up, "n0")
    assert order(file, "key") == first


def test_an_abandoned_restore_beside_the_cluster_that_was_gone_back_to(backed_up):
    restore(backed_up, "backup", "n1")
    backed_up.kill()
    start_alone(backed_up, "n0")
    refuses(backed_up, "n0", "key")
    give_token(backed_up, REFUSED)
    first = backed_up.order("key")
    start_alone(backed_up, "n1")
    refuses(backed_up, "n1", "key")
    assert backed_up.order("key", "n0") == first
    assert "is not used" not in backed_up.said("n0")


def test_only_one_copy_of_a_restored_folder_takes_over(backed_up):
    backed_up.wipe("n0")
    run_hopstep("restore", backed_up.dir / "backup", "--data-dir", backed_up.dir / "restored")

    def start_copy(name):
        shutil.rmtree(backed_up.dir / name, ignore_errors=True)
        shutil.copytree(backed_up.dir / "restored", backed_up.dir / name)
        start_alone(backed_up, name)

    start_copy("n1")
    first = backed_up.order("key")
    backed_up.kill()
    start_copy("n0")
    refuses(backed_up, "n0", "key")
    backed_up.kill()
    start_alone(backed_up, "n1")
    assert backed_up.order("key") == first
    backed_up.kill()
    # Nor does a third, once another restore has begun another era.
    restore(backed_up, "backup", "n1")
    backed_up.kill()
    start_copy("n0")
    refuses(backed_up, "n0", "key")


@pytest.mark.timeout(280)
def test_old_nodes_that_took_nine_tokens_since_the_backup(backed_up):
    for _ in range(9):
        shutil.copytree(backed_up.dir / "n0", backed_up.dir / "copy")
        backed_up.wipe("n0")
        (backed_up.dir / "copy").rename(backed_up.dir / "n0")
        backed_up.start("n0")
        take_token(backed_up, "n0")
        backed_up.order("before the restore")
        backed_up.kill()
    restore(backed_up, "backup", "n1")
    file = clients_file(backed_up)
    order(file, "key")
    backed_up.kill()
    start_alone(backed_up, "n0")
    assert_refused(file, "key")


def test_voters_that_a_replaced_stores_token_gave_up(make, tmp_path):
    machines = make(4, listed=3)
    machines.found(3)
    machines.kill("n0")
    (tmp_path / "n0").rename(tmp_path / "n3")
    machines.start("n0")
    eventually(lambda: any(machines.store("n0").glob("mark-*")), PATIENCE)
    machines.kill()
    machines.start("n3", called="n0")
    take_token(machines, "n3")
    machines.order("paid")
    machines.kill()
    machines.start("n0", "n1", "n2")
    refuses(machines, "n1", "paid")


def test_a_majority_that_was_given_up_while_only_cut_off(make):
    machines = make(3)
    with contextlib.closing(Links(machines)) as links:
        links.found()
        links.cuts.update(frozenset(("n0", other)) for other in ("n1", "n2"))
        machines.kill("n0")
        links.start("n0", "n0")
        take_token(machines, "n0")
        first = machines.order("paid", "n0")
        refuses(machines, "n1", "paid")
        assert machines.order("paid", "n0") == first


def test_a_founder_whose_whole_machine_is_rolled_back_to_when_it_was_alone(make):
    machines = make(3, listed=1)
    machines.found(1)
    eventually((machines.dir / "n0/control/voters").exists, PATIENCE)
    roll_back = snapshot_now(machines, "n0")
    machines.start("n1", "n2")
    machines.settle()
    machines.order("paid")
    machines.reboot()
    roll_back()
    machines.file.with_name("voters-of-n0.txt").unlink()
    machines.start("n0")
    refuses(machines, "n0", "paid")


def test_a_voter_that_is_rolled_back_with_its_memory_beside_one_that_is_behind(make):
    machines = make(3)
    with contextlib.closing(Links(machines)) as links:
        links.found()
        notes, roll_back = machines.notes(), snapshot_now(machines, "n1")
        links.order_without("n2", "paid", "n0", "n1")
        roll_back()
        for note, text in notes.items():
            note.with_suffix(".old").symlink_to(text)
            note.with_suffix(".old").rename(note)
        links.start("n1", "n2")
        machines.hear("n1", "is serving")
        # If n2 stood still meanwhile, the two first wait for n0.
        if wait_of(machines, "", "n1")["missing"] != ["n0"]:
            refuses(machines, "n1", "paid")


def test_voters_that_are_all_rolled_back_go_on_only_once_for_a_token(make):
    machines = make(3)
    machines.found()
    kept = machines.order("kept")
    roll_back = snapshot_now(machines, *machines.names)

    def reboot_rolled_back(*options):
        machines.reboot()
        roll_back()
        machines.start(*machines.names, options=options)

    machines.order("paid")
    reboot_rolled_back()
    refuses(machines, "n0", "paid")
    token = wait_of(machines, "rolled back")["command"].split()[-1]
    reboot_rolled_back(token)
    eventually(lambda: (it := machines.status())["leader"] and not it["saving_waits"], PATIENCE)
    assert machines.order("kept") == kept
    machines.order("paid")
    reboot_rolled_back(token)
    refuses(machines, "n0", "paid")


def test_a_rollback_is_not_hidden_by_a_missing_witness(make, tmp_path):
    machines = make(1)
    machines.found()
    roll_back = snapshot_now(machines, "n0")
    machines.order("paid")
    machines.reboot()
    roll_back()
    (tmp_path / "witness").rename(tmp_path / "unmounted")
    (tmp_path / "witness").mkdir()
    machines.start("n0")
    wait_of(machines, AWAY)
    (tmp_path / "unmounted").rename(tmp_path / "witness")
    refuses(machines, "n0", "paid")


def test_a_restore_waits_for_a_missing_witness_and_takes_it_over_after_a_power_cut(backed_up):
    start_alone(backed_up, "n0")
    backed_up.order("after the backup")
    backed_up.kill()
    (backed_up.dir / "witness").rename(backed_up.dir / "unmounted")
    restore(backed_up, "backup", "n1")
    wait_of(backed_up, AWAY)
    backed_up.reboot()
    (backed_up.dir / "unmounted").rename(backed_up.dir / "witness")
    start_alone(backed_up, "n1")
    backed_up.order("key")
    start_alone(backed_up, "n0")
    refuses(backed_up, "n0", "key")


def test_a_cluster_that_is_founded_anew_needs_a_token(backed_up):
    backed_up.wipe("n0")
    backed_up.file.with_name("first-start").touch()
    backed_up.found(1)
    refuses(backed_up, "n0", "before the backup")
    give_token(backed_up, REFUSED)
    backed_up.order("before the backup")


@pytest.mark.parametrize("leaves_a_folder", [False, True])
def test_founding_anew_does_not_make_a_missing_witness(backed_up, tmp_path, leaves_a_folder):
    witness = tmp_path / "witness"
    witness.rename(tmp_path / "unmounted")
    if leaves_a_folder:
        witness.mkdir()
    backed_up.wipe("n0")
    backed_up.file.with_name("first-start").touch()
    backed_up.start("n0", options=("--found",))
    backed_up.hear("n0", "is serving")
    wait_of(backed_up, AWAY)
    assert (witness.exists(), [*witness.glob("*")]) == (leaves_a_folder, [])
    (tmp_path / "unmounted").rename(witness)
    wait_of(backed_up, REFUSED)
    refuses(backed_up, "n0", "before the backup")


def test_a_revocation_outlasts_a_restore_on_new_machines(make, tmp_path):
    machines = make(1)
    etc, ada = machines.file.parent, tmp_path / "ada" / "cluster.json"
    machines.found()
    run_hopstep("credentials", "issue", "ada", "--out", ada.parent, cluster=machines.file)
    run_hopstep("backup", tmp_path / "backup", cluster=machines.file)
    image = shutil.copytree(etc, tmp_path / "image")
    run_hopstep("credentials", "revoke", "ada", cluster=machines.file)
    machines.kill()
    machines.wipe("n0", "etc")
    image.rename(etc)
    restore(machines, "backup", "n0")
    assert "revoked" in run_hopstep("status", cluster=ada, check=False).stderr
