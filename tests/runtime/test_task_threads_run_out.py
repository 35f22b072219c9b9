"""A task that takes every thread that the system allows fells no node."""

import contextlib
import os
import shutil
import subprocess
import threading
import time

import pytest

import hopstep
from support import PATIENCE, eventually
from support.by_hand import NodesByHand
from traces import until


def test_a_node_with_no_thread_to_spare_keeps_values_and_saves_results(tmp_path):
    # The limit does not bind root, and counts all processes of a user.
    user = [
        "setpriv",
        f"--ruid={1_000_000 + os.getpid()}",
        "--bounding-set=-sys_resource,-sys_admin",
    ]
    under = ["prlimit", "--nproc=150", *user]
    if not shutil.which("setpriv") or subprocess.run([*under, "true"], check=False).returncode:
        pytest.skip("only root can run a node as another user")

    def crawl():
        is_over = threading.Event()
        # Longer than a pool keeps an idle thread.
        deadline = time.monotonic() + 12
        while time.monotonic() < deadline:
            with contextlib.suppress(RuntimeError):
                while threading.active_count() < 200:
                    threading.Thread(target=is_over.wait, daemon=True).start()
            time.sleep(0.01)
        (tmp_path / "full").touch()
        until((tmp_path / "over").exists)
        count = threading.active_count()
        is_over.set()
        return count

    def table():
        (tmp_path / "running").touch()
        until((tmp_path / "full").exists)
        return len(hopstep.get(hopstep.put(bytes(1 << 20))))

    with NodesByHand(tmp_path, "n0") as nodes:
        nodes.start("n0", "--workers=2", under=under)
        with hopstep.init(nodes.file):
            job = hopstep.submit(table)
            eventually((tmp_path / "running").exists, PATIENCE)
            crawler = hopstep.remote(crawl).remote()
            assert job.result(timeout=60) == 1 << 20
            (tmp_path / "over").touch()
            assert hopstep.get(crawler, timeout=PATIENCE) < 150
