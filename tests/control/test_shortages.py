"""A store outlives a shortage of descriptors or room, a slow successor, and several restarts."""

import contextlib
import os
import shutil
import socket
import subprocess
import time
from pathlib import Path

import pytest

import hopstep
from support import HOPSTEP, PATIENCE, environment, eventually
from support.machines import connected

TOKEN = r"--accept-data-loss=[0-9a-f]{8}"


@pytest.mark.timeout(280)
def test_a_voter_that_the_majority_needs_drains_only_once_it_has_a_successor(make_machines):
    machines = make_machines(2)
    machines.found()
    result = machines.order("paid")
    # A file in the place of its draft keeps n1 from making a store.
    obstacle = machines.store("n1").with_suffix(".draft")
    obstacle.parent.mkdir(exist_ok=True)
    obstacle.touch()
    with subprocess.Popen([*HOPSTEP, "drain", "n0"], env=environment(machines.file)) as drain:
        try:
            # Any other voter gives up after 120 s.
            with pytest.raises(subprocess.TimeoutExpired):
                machines.processes["n0"].wait(128)
            obstacle.unlink()
            assert drain.wait(PATIENCE) == 0
        finally:
            drain.kill()
    assert machines.processes.pop("n0").wait(PATIENCE) == 0
    assert machines.order("paid", "n1") == result


def move_folders(machines, *names):
    machines.kill(*names)
    for name in names:
        old = (machines.dir / name).rename(machines.dir / "old")
        shutil.copytree(old, machines.dir / name)
        shutil.rmtree(old)


def test_a_majority_that_was_given_up_stays_down_beside_a_cluster_that_has_moved(make_machines):
    machines = make_machines(3)
    machines.found()
    machines.kill()
    machines.start("n0")
    accept = machines.hear("n0", TOKEN)[0]
    machines.kill()
    machines.start("n0", options=(accept,))
    result = machines.order("paid")
    move_folders(machines, "n0")
    machines.start("n0")
    accept = machines.hear("n0", TOKEN)[0]
    machines.kill()
    machines.start("n0", options=(accept,))
    assert machines.order("paid") == result
    machines.start("n1", "n2")
    for name in ("n1", "n2"):
        said = machines.hear(name, "is serving|has been started again at|may hold the only copy")
        assert said[0] != "is serving" or machines.order("paid", name) == result


def test_a_node_that_was_off_through_two_restores_joins(make_machines):
    machines = make_machines(2, listed=1)
    machines.found()
    result = machines.order("paid")
    machines.kill("n1")
    for _ in range(2):
        move_folders(machines, "n0")
        machines.start("n0")
        accept = machines.hear("n0", TOKEN)[0]
        machines.kill()
        machines.start("n0", options=(accept,))
        assert machines.order("paid") == result
    machines.start("n1")
    assert machines.hear("n1", "is serving|another cluster")[0] == "is serving"
    assert machines.order("paid", "n1") == result


def test_saving_goes_on_while_callers_take_every_descriptor(make_machines):
    machines = make_machines(1)
    machines.start("n0", options=("--found",), before=("prlimit", "--nofile=256:256"))
    machines.settle()
    host, port = machines.addresses["n0"].split(":")
    with connected(machines.file), contextlib.ExitStack() as callers:
        assert hopstep.submit(abs, -1).result(timeout=PATIENCE) == 1
        for _ in range(300):
            callers.enter_context(socket.create_connection((host, int(port))))
        for number in range(30):
            assert hopstep.submit(abs, -number).result(timeout=PATIENCE) == number
            time.sleep(0.1)
    assert "has failed" not in machines.said("n0")


def test_saving_goes_on_after_the_voters_folders_were_away(make_machines):
    machines = make_machines(3)
    machines.found()
    result = machines.order("paid")
    for name in machines.names:
        (machines.dir / name).rename(machines.dir / f"{name}.away")
    # Time for a check of the store, and for another try at opening it.
    time.sleep(4)
    assert machines.order("meanwhile")
    for name in machines.names:
        (machines.dir / f"{name}.away").rename(machines.dir / name)
    assert not any("has failed" in machines.said(name) for name in machines.names)
    assert machines.order("paid") == result


def test_a_change_of_voters_makes_no_data_folder_that_is_away(make_machines):
    machines = make_machines(6)
    machines.found()
    result = machines.order("paid")
    leader = machines.leader()
    lost = next(name for name in machines.voters() if name != leader)
    voters = [name for name in machines.voters() if name != lost]
    for name in voters:
        (machines.dir / name).rename(machines.dir / f"{name}.away")
    machines.kill(lost)
    eventually(lambda: lost not in (machines.voters(leader) or [lost]), PATIENCE)
    # Time for a check of the store.
    time.sleep(2)
    for name in voters:
        assert not (machines.dir / name / "control").exists()
        assert "has failed" not in machines.said(name)
    assert machines.order("paid", leader) == result


def is_whole(store):
    return (store / "log.redb").exists() and list(store.glob("mark-*"))


def remove(folder):
    # The node may write a new mark meanwhile, which then keeps the folder.
    shutil.rmtree(folder, ignore_errors=True)


def empty(folder):
    for file in folder.iterdir():
        file.unlink(missing_ok=True)


def move_out(folder):
    folder.rename(folder.parent.with_name(f"aside-{time.monotonic_ns()}"))


@pytest.mark.parametrize("delete", [remove, empty, move_out])
def test_stores_that_are_deleted_under_running_voters_are_copied_again(make_machines, delete):
    machines = make_machines(3)
    machines.found()
    result = machines.order("paid")
    for name in machines.names * 2:
        store = machines.store(name)
        eventually(lambda store=store: list(store.glob("mark-*")), PATIENCE)
        # Held open, so that a new log cannot have its inode.
        with (store / "log.redb").open("rb") as log:
            delete(store)
            eventually(lambda store=store: is_whole(store), PATIENCE, "a new, whole store")
            assert not os.path.samestat(os.fstat(log.fileno()), (store / "log.redb").stat())
    machines.kill()
    machines.start(*machines.names)
    assert machines.order("paid") == result


def test_a_chmod_on_a_full_disk_leaves_the_store_its_own(make_machines, tmp_path):
    machines = make_machines(1)
    (tmp_path / "n0").mkdir()
    mount = 'mount -t tmpfs -o size=64m none "$0" && exec "$@"'
    on_small_disk = ("unshare", "-rm", "sh", "-c", mount, str(tmp_path / "n0"))
    if subprocess.run([*on_small_disk, "true"], check=False).returncode != 0:
        pytest.skip("this machine allows no user namespace")
    machines.start("n0", options=("--found",), before=on_small_disk)
    result = machines.order("paid")
    disk = Path(f"/proc/{machines.processes['n0'].pid}/root{tmp_path}/n0")
    record = disk / "control/store/stamp-time"
    before = record.read_text()
    with pytest.raises(OSError, match="No space"):
        (disk / "ballast").write_bytes(bytes(64 << 20))
    record.with_name("stamp").chmod(0o600)
    eventually(lambda: record.read_text() != before or "has failed" in machines.said("n0"))
    assert record.read_text() != before
    (disk / "ballast").unlink()
    assert machines.order("paid") == result
