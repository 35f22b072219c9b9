"""`hopstep backup` and `hopstep restore`."""

import contextlib
import hashlib
import os
import random
import signal
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_full_disk import run_on_small_disk

import hopstep
from support import HOPSTEP, PATIENCE, Cluster, environment, eventually, run_hopstep
from support.machines import connected, order
from support.relayed import RelayedNodes


def refusal(*words, **options):
    done = run_hopstep(*words, check=False, **options)
    assert done.returncode == 1, done.stdout
    return done.stderr


@contextlib.contextmanager
def restored(file, nodes):
    with contextlib.closing(Cluster(file.with_name("restored"), nodes, 1)) as cluster:
        run_hopstep("restore", file, "--data-dir", cluster.dir / "n0")
        cluster.up()
        with connected(cluster.file):
            yield cluster


def issue(cluster, user, role, folder):
    run_hopstep("credentials", "issue", user, f"--role={role}", "--out", folder, cluster=cluster)
    return folder / "cluster.json"


def noise(seed, size):
    return random.Random(seed).randbytes(size)


def gated(gate, value):
    while not gate.exists():
        time.sleep(0.05)
    return value


@contextlib.contextmanager
def half_done(file, cluster):
    """A backup that has some of its rows, and is suspended."""
    words, env = [*HOPSTEP, "backup", file], environment(cluster)
    with subprocess.Popen(words, env=env) as command:
        try:
            while not any(it.stat().st_size > 1000 for it in file.parent.glob(".unfinished-*")):
                assert command.poll() is None
            command.send_signal(signal.SIGSTOP)
            yield command
        finally:
            command.kill()


def test_a_backup_under_load_has_all_that_was_confirmed_and_every_voter_gets_it(
    make_cluster, tmp_path
):
    cluster, file, gate = make_cluster(3), tmp_path / "backup", tmp_path / "gate"
    large = hopstep.submit(noise, 0, 5 << 20)
    unfinished = hopstep.submit(gated, gate, [hopstep.put("boxed")])
    failed = hopstep.submit(lambda: int("x"))
    run_hopstep("credentials", "revoke", "eve", cluster=cluster)
    large.result(PATIENCE)
    confirmed, enough = {}, threading.Event()

    def keep_saving():
        while not enough.is_set():
            key = uuid.uuid4().hex
            job = hopstep.submit(uuid.uuid4, key=key)
            confirmed[key] = job.id, job.result(PATIENCE)

    with ThreadPoolExecutor() as pool:
        savers = [pool.submit(keep_saving) for _ in range(4)]
        try:
            eventually(lambda: len(confirmed) > 100, 60)
            before = dict(confirmed)
            run_hopstep("backup", file, cluster=cluster)
        finally:
            enough.set()
    assert [saver.result() for saver in savers] == [None] * 4
    later = hopstep.submit(uuid.uuid4, key="later").result(PATIENCE)
    hopstep.shutdown()
    cluster.down()
    gate.touch()
    assert file.stat().st_mode & 0o777 == 0o600

    with restored(file, 3) as new:
        new.wipe("n0")
        again = {key: hopstep.submit(uuid.uuid4, key=key) for key in before}
        assert {key: (job.id, job.result(PATIENCE)) for key, job in again.items()} == before
        assert hopstep.job(large.id).result(PATIENCE) == noise(0, 5 << 20)
        assert hopstep.get(hopstep.job(unfinished.id).result(PATIENCE)) == ["boxed"]
        with pytest.raises(ValueError, match="invalid literal"):
            hopstep.job(failed.id).result(PATIENCE)
        assert hopstep.submit(uuid.uuid4, key="later").result(PATIENCE) != later
        assert "revoked" in refusal("status", cluster=issue(new, "eve", "oncall", tmp_path / "eve"))


def test_a_backup_outlasts_its_leader_and_one_that_is_stopped_replaces_nothing(
    make_machines, tmp_path
):
    machines, file = make_machines(3), tmp_path / "backups" / "nightly"
    file.parent.mkdir()
    machines.found()
    with connected(machines.file):
        jobs = [hopstep.submit(noise, seed, 1 << 20) for seed in range(40)]
        assert all(job.result(60) for job in jobs)
    with half_done(file, machines.file) as command:
        machines.kill(machines.leader())
        command.send_signal(signal.SIGCONT)
        assert command.wait(60) == 0
    whole = hashlib.sha256(file.read_bytes()).digest()
    with half_done(file, machines.file) as command:
        command.terminate()
        command.send_signal(signal.SIGCONT)
        assert command.wait(PATIENCE) == 1
    assert os.listdir(file.parent) == [file.name]
    assert hashlib.sha256(file.read_bytes()).digest() == whole
    machines.kill()
    with restored(file, 1):
        for seed, job in enumerate(jobs):
            assert hopstep.job(job.id).result(PATIENCE) == noise(seed, 1 << 20)
    file.unlink()


def test_a_backup_gets_through_a_slow_link(tmp_path):
    with RelayedNodes(tmp_path, 1) as nodes:
        hopstep.submit(noise, 0, 3 << 20).result(PATIENCE)
        words, env = [*HOPSTEP, "backup", tmp_path / "backup"], environment(nodes.file)
        words = ["sh", "-c", 'read -r _; exec "$@"', "sh", *words]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(words, env=env, text=True, **pipes) as command:
            _, down = nodes.limit("backup", 4, command.pid)
            assert "1 result and 0 unfinished jobs" in command.communicate()[0]
        assert 3 << 20 < down.carried < 1.1 * (tmp_path / "backup").stat().st_size < 5 << 20


def test_a_restored_cluster_and_the_old_ones_nodes_never_mix(make_machines, tmp_path):
    machines, file = make_machines(4), tmp_path / "backup"
    machines.found(3)
    machines.start("n3")
    machines.settle()
    kept = machines.order("before")
    run_hopstep("backup", file, cluster=machines.file)
    lost = machines.order("after")
    machines.kill("n0")
    machines.wipe("n0")
    run_hopstep("restore", file, "--data-dir", machines.dir / "n0")
    machines.start("n0")
    machines.hear("n0", "a restored folder starts a new cluster, but another node is in one")
    assert machines.processes["n0"].wait(PATIENCE) == 1
    assert machines.order("after", "n1") == lost

    machines.kill()
    machines.wipe("n1")
    machines.start("n0", options=(f"--join={machines.addresses['n1']}",))
    machines.start("n1")
    machines.settle()
    machines.start("n2", "n3", options=(f"--join={machines.addresses['n0']}",))
    for name in "n2", "n3":
        machines.hear(name, "is in another cluster")
    assert [node["name"] for node in machines.status("n0")["nodes"]] == ["n0", "n1"]
    assert machines.order("before", "n1") == kept
    anew = machines.order("after", "n1")
    assert anew != lost

    machines.kill()
    machines.start("n0", "n1", options=("--found",))
    assert (machines.order("before"), machines.order("after")) == (kept, anew)


def test_there_is_no_backup_while_a_missing_voter_may_have_later_results(make_machines, tmp_path):
    machines = make_machines(3)
    machines.found()
    machines.order("paid")
    machines.kill()
    machines.start("n0", "n1")
    machines.hear("n0", "is serving")
    assert "waits for n2" in refusal("backup", tmp_path / "backup", cluster=machines.through("n0"))
    assert not list(tmp_path.glob("*backup*"))


def test_what_is_refused_changes_nothing(make_cluster, tmp_path):
    cluster, file, new = make_cluster(1, connect=False), tmp_path / "backup", tmp_path / "new"
    order(cluster.file, "paid")
    oncall = issue(cluster, "ada", "oncall", tmp_path / "ada")
    assert "only an operator" in refusal("backup", file, cluster=oncall)
    assert not file.exists()
    for _ in range(2):
        assert "1 result and 0 unfinished" in run_hopstep("backup", file, cluster=cluster).stdout
    assert '"operator" takes a backup' in (cluster.data_dir("n0") / "audit.log").read_text()

    files = {path: path.read_bytes() for path in oncall.parent.iterdir()}
    for other in oncall, oncall.parent:
        assert "is not a backup" in refusal("backup", other, cluster=cluster)
    assert "is not empty" in refusal("restore", file, "--data-dir", oncall.parent)
    assert {path: path.read_bytes() for path in oncall.parent.iterdir()} == files

    whole, flipped = file.read_bytes(), bytearray(file.read_bytes())
    flipped[len(whole) // 2] ^= 1
    for damaged in b"", whole[:-1], whole + b"\n", flipped:
        file.write_bytes(damaged)
        assert "it is damaged" in refusal("restore", file, "--data-dir", new)
        assert not new.exists()


FULL_DISK = """
    import contextlib, os, pathlib, sys, hopstep
    from support import Cluster, run_hopstep

    disk = pathlib.Path(sys.argv[1])
    with contextlib.closing(Cluster(disk / "old", 1, 1)) as cluster:
        cluster.up()
        hopstep.init(cluster.file)
        run_hopstep("backup", disk / "nightly", cluster=cluster)
        earlier = (disk / "nightly").read_bytes()
        hopstep.submit(lambda: bytes(1 << 20), key="large").result(30)
        with contextlib.suppress(OSError):
            (disk / "ballast").write_bytes(bytes(64 << 20))
        done = run_hopstep("backup", disk.with_name("elsewhere"), cluster=cluster, check=False)
        assert done.returncode == 0, done.stderr + (disk / "old/n0/node.log").read_text()
        os.truncate(disk / "ballast", (disk / "ballast").stat().st_size - (1 << 19))
        restore = "restore", disk.with_name("elsewhere"), "--data-dir", disk / "new"
        for words in ("backup", disk / "nightly"), restore:
            done = run_hopstep(*words, cluster=cluster, check=False)
            assert done.returncode == 1 and "No space left" in done.stderr, done
        assert sorted(os.listdir(disk)) == ["ballast", "nightly", "old"]
        assert (disk / "nightly").read_bytes() == earlier
        hopstep.shutdown()
"""


def test_a_full_disk_can_be_backed_up_and_takes_no_half_of_anything(write_script, tmp_path):
    run_on_small_disk(write_script, tmp_path, "64m", FULL_DISK)
    with restored(tmp_path / "elsewhere", 1):
        assert hopstep.submit(uuid.uuid4, key="large").result(PATIENCE) == bytes(1 << 20)
