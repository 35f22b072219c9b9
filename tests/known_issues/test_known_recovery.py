"""Open bugs in which a fault looks like an ordinary start, a sound node or a slow link."""

import contextlib
import json
import os
import shutil
import tarfile
import time
import uuid
from functools import partial
from pathlib import Path

import pytest
from open_bugs import expect, known, outcome

import hopstep
from hopstep.exceptions import GetTimeoutError
from support import PATIENCE, eventually, run_hopstep, run_script
from support.machines import Machines, connected
from support.relayed import RelayedNodes


@pytest.fixture
def machines(tmp_path):
    with contextlib.closing(Machines(tmp_path, 3)) as machines:
        yield machines


def serves(machines, name, within):
    """Whether the node serves by then, instead of waiting for the others."""
    deadline = time.monotonic() + within
    while "is serving" not in machines.said(name) and time.monotonic() < deadline:
        time.sleep(0.1)
    return "is serving" in machines.said(name)


@known("a disk that was rolled back in place looks sealed", always=False)
def test_disks_that_were_rolled_back_in_place_wait_for_a_very_late_voter(machines):
    machines.found()
    machines.kill()
    files = [machines.dir / name / "control/voters" for name in ("n0", "n1")]
    files += [file for name in ("n0", "n1") for file in machines.store(name).glob("*.redb")]
    snapshot = {file: file.read_bytes() for file in files if file.exists()}
    machines.start("n0", "n1", "n2")
    machines.settle()
    machines.kill("n0")
    result = machines.order("paid")
    machines.kill()
    for file, old in snapshot.items():
        file.write_bytes(old)
    machines.start("n0", "n1")
    serves(machines, "n0", 25)
    machines.start("n2")
    expect(machines.order("paid"), result)


@known("a wiped founder that lists nobody looks like the first start of one machine", always=False)
def test_a_wiped_founder_with_no_join_list_waits_for_peers_that_are_down(machines):
    machines.found()
    machines.kill()
    machines.wipe("n0")
    machines.start("n0", options=("--found", f"--join={machines.addresses['n0']}"))
    expect(serves(machines, "n0", 10), False)


@known("stores that were given up hear of that only from the new cluster", always=False)
def test_a_majority_that_was_given_up_stays_down_while_its_successor_is_away(machines):
    machines.found()
    machines.kill()
    machines.start("n0")
    accept = machines.hear("n0", r"--accept-data-loss=[0-9a-f]{8}")[0]
    machines.kill()
    machines.start("n0", options=(accept,))
    machines.order("paid")
    machines.kill()
    machines.start("n1", "n2")
    expect(serves(machines, "n1", 25), False)


@known("formats 1 and 2 did not record the user of a finished job")
def test_a_result_of_an_earlier_release_is_refused_to_another_engineer(tmp_path):
    with tarfile.open(Path(__file__).parents[1] / "stored/0.4.0.tar.xz") as tar:
        tar.extractall(tmp_path, filter="data")
    job = json.loads((tmp_path / "jobs.json").read_text())["jobs"]["finished early"]["script"]
    (tmp_path / "n0/control/voters").unlink()
    with contextlib.closing(Machines(tmp_path, 1)) as machines:
        machines.start("n0", options=("--retention=100years",))
        machines.hear("n0", "is serving")
        words = ["credentials", "issue", "bob", "--role=engineer", "--out", tmp_path / "bob"]
        run_hopstep(*words, cluster=machines.file)
        hopstep.init(tmp_path / "bob/cluster.json")
        got = outcome(lambda: hopstep.job(job).result(timeout=PATIENCE), PermissionError)
        expect(got, "PermissionError")


@known("a client that changes gateway on a slow link sends its tasks again and again", always=False)
def test_a_slow_upload_is_sent_only_once_more_when_its_gateway_is_lost(tmp_path):
    size = hopstep.remote(scheduling_strategy="SPREAD")(len)
    with RelayedNodes(tmp_path, 5) as nodes:
        hopstep.get([size.remote(b"") for _ in range(20)], timeout=PATIENCE)
        upload, _ = nodes.limit("client", mbit=0.5)
        waiting = [size.remote(os.urandom(50_000)) for _ in range(16)]
        # Each argument goes twice at most, and a third time if it was for the lost node.
        most, deadline = 2.5 * 50_000 * len(waiting), time.monotonic() + 60
        eventually(lambda: upload.carried > 150_000, PATIENCE)
        nodes.cut_off("n0")
        while waiting and upload.carried <= most and time.monotonic() < deadline:
            _, waiting = hopstep.wait(waiting, num_returns=len(waiting), timeout=0.5)
        expect(len(waiting), 0)


@known("a client keeps a polled result for a minute, whatever the cluster does", always=False)
def test_a_client_forgets_a_result_that_a_restore_gave_up(machines, tmp_path):
    machines.found()
    machines.kill()
    for name in machines.names:
        shutil.copytree(tmp_path / name, tmp_path / f"{name}.old")
    machines.start(*machines.names)
    machines.settle()
    with connected(machines.file):
        job = hopstep.submit(uuid.uuid4, key="paid").id
        poll = partial(outcome, lambda: hopstep.job(job).result(0), GetTimeoutError)
        eventually(lambda: poll() != "GetTimeoutError", PATIENCE)
        machines.kill()
        machines.wipe(*machines.names)
        for name in machines.names:
            (tmp_path / f"{name}.old").rename(tmp_path / name)
        machines.start(*machines.names)
        machines.settle()
        (script := tmp_path / "order.py").write_text(
            "import hopstep, uuid\nprint(hopstep.submit(uuid.uuid4, key='paid').result())"
        )
        now = run_script(script, cluster=machines.file).stdout.strip()
        expect(str(hopstep.job(job).result(PATIENCE)), now)
