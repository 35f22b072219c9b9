"""Giving a cluster a witness, and losing it. A sound cluster is never refused."""

import contextlib
import itertools
import json
import os
import shutil
import signal
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

import hopstep
from hopstep.exceptions import RefusedError
from support import PATIENCE, Cluster, eventually, run_hopstep
from support.machines import TOKEN, connected, order
from support.witnessed import AWAY, REFUSED, assert_refused, give_token, point, wait_of


@pytest.fixture
def mounted(make_machines, tmp_path):
    """Three voters. Their witness is a link, which leads to `share` while that is mounted."""
    for folder in "share", "empty", "hung":
        (tmp_path / folder).mkdir()
    # To open it waits for a writer, who never comes.
    os.mkfifo(tmp_path / "hung/mark")
    point(tmp_path / "witness", "share")
    machines = make_machines(3, witness=tmp_path / "witness")
    machines.found()
    return machines


@pytest.fixture
def home(tmp_path):
    """Gives a folder for `up`, whose nodes end with the test."""
    with contextlib.ExitStack() as stack:

        def make(name):
            cluster = Cluster(tmp_path / name, 1, 1)
            stack.callback(cluster.close)
            return cluster.dir

        yield make


def up(home, *options, nodes=1, check=True):
    return run_hopstep("up", "--nodes", nodes, "--workers=1", "--dir", home, *options, check=check)


def status(home):
    return json.loads(run_hopstep("status", "--json", cluster=home / "cluster.json").stdout)


def save(key):
    return hopstep.submit(uuid.uuid4, key=key).result(2 * PATIENCE).hex


def wait_for_file(path):
    while not path.exists():
        time.sleep(0.02)


@pytest.mark.parametrize(
    ("target", "words"),
    [("nowhere", "is missing"), ("empty", "is missing"), ("hung", "does not answer")],
)
def test_saving_waits_while_the_witness_is_away(mounted, tmp_path, target, words):
    before, pids = mounted.order("before"), mounted.pids()
    with connected(mounted.file), ThreadPoolExecutor() as pool:
        point(tmp_path / "witness", target)
        saves = [pool.submit(save, key) for key in ("before", "meanwhile")]
        assert wait_of(mounted, words)["notice"].startswith(AWAY)
        node = hopstep.remote(lambda: hopstep.current().node)
        assert hopstep.get([node.options(node=it).remote() for it in pids], timeout=PATIENCE) == [
            *pids
        ]
        revoked = run_hopstep("credentials", "revoke", "ada", cluster=mounted.file, check=False)
        assert "it is revoked, but" in revoked.stderr
        assert not any(it.done() for it in saves)
        point(tmp_path / "witness", "share")
        assert [it.result() for it in saves] == [before, save("meanwhile")]
    assert [it.read_text() for it in tmp_path.glob("share/revoked/*/*")] == ["ada"]
    assert not any((tmp_path / "empty").iterdir())
    assert {node["incarnation"] for node in mounted.status()["nodes"]} == {1}


@pytest.mark.parametrize("target", ["empty", "hung"])
def test_a_token_replaces_a_lost_witness(mounted, tmp_path, target):
    before = mounted.order("before")
    point(tmp_path / "witness", target)
    wait_of(mounted, AWAY)
    point(tmp_path / "witness", "empty")
    wrong = run_hopstep("recover", "--accept-data-loss=00000000", cluster=mounted.file, check=False)
    assert "not the token" in wrong.stderr
    give_token(mounted, AWAY)
    assert mounted.order("before") == before
    after = mounted.order("after")
    # The old one turns up after all.
    point(tmp_path / "witness", "share")
    assert mounted.order("after") == after


def test_a_token_does_not_make_the_folder(make_machines, tmp_path):
    (witness := tmp_path / "witness").mkdir()
    machines = make_machines(1, witness=witness)
    machines.found()
    first = machines.order("key")
    witness.rename(tmp_path / "unmounted")
    command = wait_of(machines, AWAY)["command"].split()[1:]
    done = run_hopstep(*command, cluster=machines.file, check=False)
    assert (done.returncode, AWAY in done.stderr, witness.exists()) == (1, True, False)
    (tmp_path / "unmounted").rename(witness)
    assert machines.order("key") == first


def test_nodes_stop_while_the_witness_hangs(mounted, tmp_path):
    point(tmp_path / "witness", "hung")
    wait_of(mounted, "does not answer")
    mounted.stop(mounted.leader())


@pytest.mark.parametrize("is_power_cut", [False, True])
def test_a_crash_between_the_log_and_the_witness_refuses_nothing(mounted, tmp_path, is_power_cut):
    leader = mounted.leader()
    other = next(it for it in mounted.names if it != leader)
    key, logs = uuid.uuid4().hex, [mounted.store(it) / "log.redb" for it in mounted.names]
    with hopstep.init(str(mounted.file), node=other), ThreadPoolExecutor() as pool:
        before = save("before")
        point(tmp_path / "witness", "hung")
        saving = pool.submit(lambda: hopstep.submit(str.upper, key, key=key).result(2 * PATIENCE))
        eventually(
            lambda: all(key.encode() in it.read_bytes() for it in logs) or is_waiting(mounted),
            PATIENCE,
        )
        if is_power_cut:
            mounted.reboot()
        else:
            mounted.kill(leader)
        point(tmp_path / "witness", "share")
        mounted.start(*(it for it in mounted.names if it not in mounted.processes))
        assert (saving.result(), save("before")) == (key.upper(), before)


def is_waiting(machines):
    return machines.status().get("saving_waits")


def test_leaders_that_freeze_or_die_under_load_refuse_nothing(mounted):
    results, done = {}, threading.Event()

    def keep_saving(saver):
        for count in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            results[f"{saver}-{count}"] = save(f"{saver}-{count}")

    def saving_goes_on():
        enough = len(results) + 20
        eventually(lambda: len(results) > enough or any(it.done() for it in savers), 2 * PATIENCE)

    with connected(mounted.file), ThreadPoolExecutor() as pool:
        savers = [pool.submit(keep_saving, saver) for saver in range(4)]
        try:
            saving_goes_on()
            mounted.signal(signal.SIGSTOP, frozen := mounted.leader())
            saving_goes_on()
            mounted.signal(signal.SIGCONT, frozen)
            saving_goes_on()
            mounted.settle()
            mounted.kill(killed := mounted.leader())
            mounted.start(killed)
            saving_goes_on()
        finally:
            done.set()
        for saver in savers:
            saver.result()
        assert all(save(key) == result for key, result in list(results.items())[::10])
    assert not any("the witness" in mounted.said(it) for it in mounted.names)


def test_a_leader_whose_own_mount_has_failed_hands_on(make_machines, tmp_path):
    machines = make_machines(3, witness="/proc/self/cwd/witness")
    # `credentials create` did not see this mount.
    (tmp_path / "share/mark").mkdir(parents=True)
    for name in machines.names:
        (tmp_path / f"{name}-root").mkdir()
        point(tmp_path / f"{name}-root/witness", tmp_path / "share")
        before = "env", "-C", tmp_path / f"{name}-root"
        machines.start(name, options=("--found",) * (name == "n0"), before=before)
    machines.settle()
    first = machines.order("key")
    (tmp_path / f"{machines.leader()}-root/witness").unlink()
    assert machines.order("key") == first


def test_up_gives_one_to_a_running_cluster(home, tmp_path):
    kestrel, witness = home("kestrel"), tmp_path / "witness"
    up(kestrel, nodes=3)
    first, before = order(kestrel / "cluster.json", "first"), status(kestrel)
    assert before["witness"] is None
    assert up(kestrel, "--witness", witness, nodes=3).stderr == ""
    assert status(kestrel)["nodes"] == before["nodes"]
    assert (
        f"The witness is in {witness}"
        in run_hopstep("status", cluster=kestrel / "cluster.json").stdout
    )
    run_hopstep("down", "--dir", kestrel)
    shutil.copytree(kestrel, tmp_path / "copy")
    up(kestrel, nodes=3)
    order(kestrel / "cluster.json", "second")
    run_hopstep("down", "--dir", kestrel)
    shutil.rmtree(kestrel)
    (tmp_path / "copy").rename(kestrel)
    said = up(kestrel, nodes=3).stderr
    assert REFUSED in said
    assert_refused(kestrel / "cluster.json", "second")
    assert up(kestrel, said.split()[-1], nodes=3).stderr == ""
    assert order(kestrel / "cluster.json", "first") == first


def test_up_does_not_make_a_missing_witness_anew_and_follows_one_that_has_moved(home, tmp_path):
    kestrel, witness = home("kestrel"), tmp_path / "witness"
    up(kestrel, "--witness", witness)
    first = order(kestrel / "cluster.json", "key")
    assert "the cluster has one" in up(kestrel, "--witness", tmp_path / "other", check=False).stderr
    run_hopstep("down", "--dir", kestrel)
    witness.rename(tmp_path / "moved")
    for folder in witness, tmp_path / "other":
        assert AWAY in up(kestrel, "--witness", folder).stderr
        run_hopstep("down", "--dir", kestrel)
    assert up(kestrel, "--witness", tmp_path / "moved").stderr == ""
    assert order(kestrel / "cluster.json", "key") == first


@pytest.mark.parametrize("loses_options", [False, True])
def test_up_with_every_disk_lost_waits_for_a_missing_witness(home, tmp_path, loses_options):
    kestrel, witness = home("kestrel"), tmp_path / "witness"
    up(kestrel, "--witness", witness)
    order(kestrel / "cluster.json", "key")
    run_hopstep("down", "--dir", kestrel)
    shutil.rmtree(kestrel / "n0")
    if loses_options:
        (kestrel / "up.json").unlink()
    witness.rename(tmp_path / "unmounted")
    assert AWAY in up(kestrel).stderr
    assert not witness.exists()
    (tmp_path / "unmounted").rename(witness)
    assert_refused(kestrel / "cluster.json", "key")


def test_up_refuses_a_folder_that_will_not_do(home, tmp_path):
    kestrel, other = home("kestrel"), home("other")
    up(other, "--witness", tmp_path / "taken")
    up(kestrel)
    (tmp_path / "file").touch()
    for folder, words in [
        (kestrel / "witness", "choose a folder outside"),
        (tmp_path / "file", "cannot make"),
        (tmp_path / "taken", "another cluster's"),
    ]:
        done = up(kestrel, "--witness", folder, check=False)
        assert (done.returncode, words in done.stderr) == (1, True), done.stderr
    run_hopstep("down", "--dir", kestrel)
    up(kestrel)
    assert status(kestrel)["witness"] is None
    for cluster in kestrel, other:
        order(cluster / "cluster.json", "key")


def test_a_restore_with_new_credentials_takes_the_witness_only_if_it_is_named(home, tmp_path):
    kestrel, trial, successor = home("kestrel"), home("trial"), home("successor")
    up(kestrel, "--witness", tmp_path / "witness")
    first = order(kestrel / "cluster.json", "key")
    run_hopstep("backup", tmp_path / "backup", cluster=kestrel / "cluster.json")
    said = run_hopstep("restore", tmp_path / "backup", "--data-dir", trial / "n0").stdout
    assert str(tmp_path / "witness") in said
    up(trial)
    order(trial / "cluster.json", "in the trial")
    order(kestrel / "cluster.json", "beside the trial")
    with connected(kestrel / "cluster.json"):
        running = hopstep.submit(wait_for_file, tmp_path / "go")
        run_hopstep("restore", tmp_path / "backup", "--data-dir", successor / "n0")
        up(successor, "--witness", tmp_path / "witness")
        (tmp_path / "go").touch()
        with pytest.raises(RefusedError, match=REFUSED):
            running.result(PATIENCE)
    assert order(successor / "cluster.json", "key") == first
    assert_refused(kestrel / "cluster.json", "key")


def test_a_cluster_of_real_machines_gets_one_by_its_cluster_file(make_machines, tmp_path):
    machines = make_machines(1)
    machines.found()
    first = machines.order("key")
    machines.stop("n0")
    named = json.loads(machines.file.read_text()) | {"witness": str(tmp_path / "witness")}
    machines.file.write_text(json.dumps(named))
    machines.start("n0")
    machines.hear("n0", TOKEN)
    (tmp_path / "witness").mkdir()
    give_token(machines, AWAY)
    assert machines.order("key") == first
    assert machines.status()["witness"] == named["witness"]
