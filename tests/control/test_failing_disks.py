"""Disks that fail below the file system."""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from test_failed_syncs import is_traced

import hopstep
from support import PATIENCE, eventually
from support.machines import connected
from support.namespaces import run_in_namespace

needs_strace = pytest.mark.skipif(not shutil.which("strace"), reason="it needs strace")

THIN_VOLUME = """
    import concurrent.futures

    def mount():
        subprocess.run(["mount", "-o", "loop,noinit_itable", image, top / "n0"], check=True)

    def save(*keys):
        with connected(machines.file):
            draw = lambda: os.urandom(60_000)
            return [hopstep.submit(draw, key=key).result(PATIENCE) for key in keys]

    image = top / "pool/image"
    (top / "pool").mkdir(), (top / "n0").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "none", top / "pool"], check=True)
    # The file system's own tables have their room, and its data blocks do not.
    image.write_bytes(b"1" * (32 << 20))
    os.truncate(image, 256 << 20)
    words = "-qF", "-b4096", "-m0", "-N2048", "-Jsize=4", "-Enodiscard"
    subprocess.run(["mkfs.ext4", *words, image], check=True)
    mount()
    with contextlib.closing(Machines(top, 1)) as machines:
        machines.found()
        keys = "abcdefghijklmnopqrstuvwxyz"
        before = save(*keys[:16])
        fill("pool")
        with concurrent.futures.ThreadPoolExecutor() as pool:
            during = pool.submit(save, *keys[16:])
            machines.hear("n0", "has failed")
            (top / "pool/filler").unlink()
            during.exception()
        confirmed = save(*keys)
        assert confirmed[:16] == before
        machines.stop("n0")
        eventually(lambda: subprocess.run(["umount", top / "n0"]).returncode == 0)
        mount()
        machines.start("n0")
        assert machines.hear("n0", "is serving|damaged")[0] == "is serving"
        assert save(*keys) == confirmed
"""


def test_results_from_after_a_failed_sync_outlast_a_reboot(tmp_path):
    needs = "mkfs.ext4 -V && losetup --find"
    run_in_namespace("--mount", needs, THIN_VOLUME, tmp_path)


@needs_strace
def test_one_failed_read_stops_nothing_for_long(make_machines):
    machines = make_machines(1)
    machines.found()
    with connected(machines.file):
        # More than the store caches.
        jobs = [hopstep.submit(os.urandom, 10 << 20) for _ in range(10)]
        ends = {job.id: job.result(PATIENCE)[-9:] for job in jobs}
    pid, state = machines.pids()["n0"], machines.store("n0") / "state.redb"
    trace = machines.dir / "trace"
    words = ["-fqq", f"-o{trace}", f"-P{state}", "-etrace=pread64", "-einject=pread64:error=EIO"]
    with subprocess.Popen(["strace", *words, f"-p{pid}"]) as fault, connected(machines.file):
        try:
            eventually(lambda: fault.poll() is not None or is_traced(pid))
            if fault.poll() is not None:
                pytest.skip("strace may not attach here")
            read_all = lambda: {job: hopstep.job(job).result(PATIENCE)[-9:] for job in ends}  # noqa: E731
            with ThreadPoolExecutor() as pool:
                reading = pool.submit(read_all)
                eventually(lambda: "EIO" in trace.read_text(), PATIENCE)
                fault.terminate()
                assert reading.result() == ends
        finally:
            fault.terminate()
    assert "has failed" in machines.said("n0")


@needs_strace
def test_a_store_with_a_bad_sector_is_set_aside_and_fetched_anew(make_machines):
    if subprocess.run(["strace", "-o/dev/null", "true"], check=False).returncode:
        pytest.skip("strace may not trace here")
    machines = make_machines(3)
    machines.found()
    first = machines.order("paid")
    machines.kill("n2")
    state = machines.store("n2") / "state.redb"
    words = "-fqq", "-o/dev/null", f"-P{state}", "-etrace=pread64", "-einject=pread64:error=EIO"
    machines.start("n2", before=("strace", *words))
    machines.hear("n2", "will be fetched anew")
    machines.kill("n2")
    machines.start("n2")
    machines.settle()
    assert machines.order("paid", "n2") == first
    assert any(machines.dir.glob("n2/control/store.damaged-*"))
