"""A client's slow link costs time, and nothing else."""

import os
import subprocess
import sys

import hopstep
from support import PATIENCE, environment, eventually
from support.relayed import RelayedNodes
from traces import until


def test_results_that_come_down_a_slow_link_start_no_backups(tmp_path):
    @hopstep.remote
    def report(log, size):
        with log.open("a") as file:
            file.write(".")
        return os.urandom(size)

    with RelayedNodes(tmp_path, 5) as nodes:
        hopstep.get([report.remote(tmp_path / "warm", 0) for _ in range(10)], timeout=PATIENCE)
        nodes.limit("client", mbit=2)
        hopstep.get([report.remote(tmp_path / "runs", 250_000) for _ in range(10)], timeout=60)
        assert (tmp_path / "runs").read_text() == "." * 10


def test_a_client_that_fills_its_link_sends_its_arguments_once(tmp_path):
    @hopstep.remote
    def size(data):
        return len(data)

    with RelayedNodes(tmp_path, 5) as nodes:
        upload, _ = nodes.limit("client", mbit=20)
        # A task that names no node may be bounced to another, and so is sent again.
        refs = [size.options(node=f"n{it % 5}").remote(os.urandom(50_000)) for it in range(300)]
        assert hopstep.get(refs, timeout=60) == [50_000] * len(refs)
        assert upload.carried <= 1.07 * 50_000 * len(refs)


def test_a_fast_client_does_not_wait_for_a_slow_ones_upload_of_the_same_code(
    tmp_path, write_script
):
    source = """
        import sys
        import hopstep

        hopstep.init(runtime_env={"py_modules": [sys.argv[1]]})
        ref = hopstep.remote(lambda: 1).remote()
        print("launched", flush=True)
        print("ended" if hopstep.wait([ref], timeout=float(sys.argv[2]))[0] else "still waiting")
    """
    app = write_script("", "code/app/__init__.py").parent
    (app / "rates.bin").write_bytes(os.urandom(5_000_000))
    command = [sys.executable, write_script(source, "code/main.py"), app]
    with RelayedNodes(tmp_path, 1) as nodes:
        options = {"env": environment(nodes.file), "stdout": subprocess.PIPE, "text": True}
        with subprocess.Popen([*command, "100"], **options) as slow:
            try:
                upload, _ = nodes.limit("slow", mbit=0.5, pid=slow.pid)
                eventually(lambda: upload.carried > 200_000, PATIENCE, "the upload to begin")
                fast = subprocess.run([*command, "30"], check=True, timeout=60, **options)
            finally:
                slow.kill()
        assert fast.stdout.splitlines()[-1] == "ended"
        assert upload.carried < 4_000_000, "the slow upload was far from over"


def test_a_client_that_uploads_slowly_keeps_its_other_tasks(tmp_path):
    @hopstep.remote(max_retries=0)
    def book(node):
        (tmp_path / f"on {node}").touch()
        return until((tmp_path / "done").exists, 100)

    with RelayedNodes(tmp_path, 3) as nodes:
        bookings = [book.options(node=node).remote(node) for node in ["n1", "n2"]]
        eventually(lambda: len(list(tmp_path.glob("on *"))) == 2, PATIENCE)
        nodes.limit("client", mbit=0.6)
        # For 22 s, and a silent channel ends after 15 s.
        size = hopstep.remote(node="n0")(len).remote(os.urandom(1_650_000))
        assert hopstep.get(size, timeout=90) == 1_650_000
        (tmp_path / "done").touch()
        assert hopstep.get(bookings, timeout=PATIENCE) == [True, True]
