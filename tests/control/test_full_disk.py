"""A real full disk: a small tmpfs, in a mount namespace of the test's own."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from support import environment

SCRIPT = """
    import contextlib, os, pathlib, time, hopstep
    hopstep.init(num_cpus=1)
    before = hopstep.submit(lambda: "before", key="before")
    before.result(timeout=30)
    ballast = pathlib.Path(os.environ["TMPDIR"], "ballast")
    try:
        ballast.write_bytes(bytes(64 << 20))
    except OSError:
        pass
    time.sleep(DELAY)
    try:
        hopstep.submit(lambda: "refused")
    except hopstep.exceptions.RefusedError as error:
        print(error)
    again = hopstep.submit(lambda: "again", key="before")  # Only an open store can answer.
    print(again.result(timeout=30), hopstep.get(hopstep.remote(lambda: "plain").remote()))
    ballast.unlink()
    while True:  # The leader learns of free space a moment later.
        with contextlib.suppress(hopstep.exceptions.RefusedError):
            print(hopstep.submit(lambda: "after").result(timeout=30))
            break
"""


@pytest.mark.parametrize("delay", [0, 1], ids=["at once", "once a checkpoint is due"])
def test_a_full_disk_refuses_new_jobs_and_nothing_else(write_script, tmp_path, delay):
    def on_small_disk(*command):
        mount = 'mount -t tmpfs -o size=64m none "$0" && TMPDIR="$0" exec "$@"'
        words = ["unshare", "-rm", "sh", "-c", mount, tmp_path / "disk", *command]
        return subprocess.run(words, capture_output=True, text=True, timeout=90, check=False)

    (tmp_path / "disk").mkdir()
    if on_small_disk("true").returncode != 0:
        pytest.skip("this machine allows no user namespace")
    run = on_small_disk(sys.executable, write_script(SCRIPT.replace("DELAY", str(delay))))
    assert run.returncode == 0, run.stderr
    refusal, *results = run.stdout.splitlines()
    assert "disk of saved jobs is full" in refusal
    assert results == ["before plain", "after"]


def run_on_small_disk(write_script, tmp_path, size, source):
    mount = f'mount -t tmpfs -o size={size} none "$0" && exec "$@"'
    (tmp_path / "disk").mkdir()
    words = ["unshare", "-rm", "sh", "-c", mount, tmp_path / "disk"]
    if subprocess.run([*words, "true"], check=False).returncode != 0:
        pytest.skip("this machine allows no user namespace")
    folders = [Path(__file__).parent, Path(__file__).parent.parent]
    env = environment(PYTHONPATH=os.pathsep.join(map(str, folders)))
    command = [*words, sys.executable, write_script(source), tmp_path / "disk"]
    subprocess.run(command, env=env, timeout=120, check=True)


EXPIRY = """
    import contextlib, os, pathlib, sys, hopstep
    from hopstep.exceptions import RefusedError
    from started_nodes import started
    from support import eventually

    def is_saved():
        with contextlib.suppress(RefusedError):
            return hopstep.submit(abs, 42).result(30) == 42

    with started(pathlib.Path(sys.argv[1]), 1, "--retention=5s"):
        with contextlib.suppress(RefusedError):
            while True:
                hopstep.submit(os.urandom, 400_000).result(30)
        eventually(lambda: os.statvfs(sys.argv[1]).f_bavail * 4096 > 24 << 20, 30)
        eventually(is_saved)
"""


def test_expired_results_give_their_disk_back(write_script, tmp_path):
    run_on_small_disk(write_script, tmp_path, "64m", EXPIRY)


BACKLOG = """
    import os, pathlib, sys, time, hopstep
    from started_nodes import started

    def size(gate, rows):
        while not os.path.exists(gate):
            time.sleep(0.05)
        return len(rows)

    disk, jobs = pathlib.Path(sys.argv[1]), []
    with started(disk, 1) as nodes:
        while os.statvfs(disk).f_bavail * 4096 > 24 << 20:
            jobs.append(hopstep.submit(size, disk / "gate", os.urandom(400_000)))
        assert len(jobs) * 400_000 > 24 << 20
        nodes.kill("n0")
        (disk / "gate").touch()
        nodes.start("n0")
        assert {job.result(30) for job in jobs} == {400_000}
"""


def test_a_backlog_that_is_larger_than_the_free_disk_is_taken_over(write_script, tmp_path):
    run_on_small_disk(write_script, tmp_path, "100m", BACKLOG)


FAILED_CHECKPOINT = """
    import contextlib, os, pathlib, signal, sys, hopstep
    from started_nodes import started
    from support import PATIENCE, run_hopstep

    disk = pathlib.Path(sys.argv[1])
    with started(disk, 1) as nodes, open(disk / "ballast", "ab", buffering=0) as ballast:
        job = hopstep.submit(os.urandom, 1 << 20)
        first = job.result(PATIENCE)
        state = nodes.dir / "n0/control/store/state.redb"
        before = state.stat().st_mtime_ns
        # So little room makes a checkpoint due, and is enough for one.
        os.posix_fallocate(ballast.fileno(), 0, os.statvfs(disk).f_bavail * 4096 - (8 << 20))
        while state.stat().st_mtime_ns == before:
            pass
        nodes.processes["n0"].send_signal(signal.SIGSTOP)
        with contextlib.suppress(OSError):
            while ballast.write(bytes(1 << 20)):
                pass
        nodes.processes["n0"].send_signal(signal.SIGCONT)
        run_hopstep("backup", disk.with_name("backup"), cluster=nodes)
        hopstep.shutdown()
        hopstep.init(nodes.file)
        assert hopstep.job(job.id).result(PATIENCE) == first
"""


def test_a_store_opens_again_on_a_disk_that_filled_during_its_checkpoint(write_script, tmp_path):
    run_on_small_disk(write_script, tmp_path, "64m", FAILED_CHECKPOINT)


CATCHING_UP = """
    import contextlib, os, pathlib, sys, hopstep
    from support import PATIENCE
    from support.machines import Machines, connected

    def save(megabytes):
        with connected(machines.through("n0")):
            for _ in range(megabytes // 2):
                hopstep.submit(os.urandom, 2 << 20).result(PATIENCE)

    def push_out_the_log():
        with connected(machines.through("n0")):
            for _ in range(20):
                hopstep.submit(len, os.urandom(8 << 20)).result(PATIENCE)

    disk = pathlib.Path(sys.argv[1])
    disk.with_name("n2").symlink_to(disk)
    with contextlib.closing(Machines(disk.parent, 3)) as machines:
        machines.found(1)
        save(80)
        push_out_the_log()
        machines.start("n1", "n2")
        machines.settle()
        machines.kill("n2")
        first = machines.order("paid")
        push_out_the_log()
        with open(disk / "ballast", "wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, os.statvfs(disk).f_bavail * 4096 - (70 << 20))
        machines.start("n2")
        machines.hear("n2", "is serving")
        machines.kill("n1")
        assert machines.order("with n2")
        assert machines.order("paid") == first
"""


def test_a_voter_catches_up_with_less_room_than_its_state_takes(write_script, tmp_path):
    run_on_small_disk(write_script, tmp_path, "400m", CATCHING_UP)
