"""A saved job's records and printing outlast the node that owns it, and its submitter."""

import logging
import subprocess
import sys

import hopstep
from hopstep._process import _log_handlers, _logging
from support import PATIENCE, environment, run_script, suspend
from traces import lines, note, until

SUBMITTER = """
    import logging, os, sys, time
    import hopstep

    @hopstep.remote(node="n2")
    def book(starts, gate):
        with open(starts, "a") as file:
            print("started", file=file)
        while not os.path.exists(gate):
            time.sleep(0.02)
        logging.warning("booked")

    hopstep.init(node="n1")
    logging.basicConfig(stream=open(sys.argv[1], "a"), format="%(message)s")
    print(hopstep.submit(book, *sys.argv[2:]).id)
"""


def test_a_saved_jobs_log_record_outlives_its_owner(make_cluster, write_script, tmp_path):
    cluster = make_cluster(5)
    log, starts, gate = (tmp_path / name for name in ("log", "starts", "gate"))
    job = run_script(write_script(SUBMITTER), log, starts, gate, cluster=cluster).stdout.strip()
    until(lambda: lines(starts))
    cluster.freeze("n1")
    gate.touch()
    hopstep.job(job).result(PATIENCE)
    assert lines(starts) == ["started"]
    assert lines(log) == ["booked"]


LINGERER = """
    import logging, os, sys, time
    import hopstep

    def book(gate):
        while not os.path.exists(gate):
            time.sleep(0.02)
        logging.warning("booked")

    logging.basicConfig(stream=open(sys.argv[1], "a"), format="%(message)s")
    print(hopstep.submit(book, sys.argv[2]).id, flush=True)
    input()
"""


def test_a_saved_jobs_record_outlives_a_submitter_that_vanishes(cluster, tmp_path, write_script):
    log, gate = tmp_path / "log", tmp_path / "gate"
    command, pipe = [sys.executable, write_script(LINGERER), log, gate], subprocess.PIPE
    with subprocess.Popen(command, env=environment(cluster), stdin=pipe, stdout=pipe) as client:
        try:
            job = hopstep.job(client.stdout.readline().decode().strip())
            suspend(client)
            note(gate)
            job.result(PATIENCE)
        finally:
            client.kill()
    assert lines(log) == ["booked"]


WAITER = """
    import logging, os, sys, time
    import hopstep

    class Ear(logging.Handler):
        def emit(self, record):
            heard.append(record.getMessage())

    @hopstep.remote(node="n2")
    def book(starts, gate):
        for number in range(4):
            print("printed", number)
            logging.warning("%d", number)
            if number == 1:
                with open(starts, "a") as file:
                    print("started", file=file)
                while not os.path.exists(gate):
                    time.sleep(0.02)

    heard = []
    hopstep.init(node="n1")
    logging.root.addHandler(Ear())
    hopstep.submit(book, *sys.argv[1:]).result()
    print(*heard)
"""


def test_a_waiting_submitter_gets_each_line_once_though_the_owner_is_lost(
    make_cluster, write_script, tmp_path
):
    cluster, starts, gate = make_cluster(5), tmp_path / "starts", tmp_path / "gate"
    command = [sys.executable, write_script(WAITER), starts, gate]
    with subprocess.Popen(command, env=environment(cluster), stdout=subprocess.PIPE) as client:
        try:
            until(lambda: lines(starts))
            cluster.freeze("n1")
            note(gate)
            said = client.communicate(timeout=PATIENCE)[0].decode()
        finally:
            client.kill()
    assert lines(starts) == ["started"]
    assert said.splitlines() == [*(f"printed {it}" for it in range(4)), "0 1 2 3"]


def test_a_worker_appends_to_no_log_in_another_folder_of_the_same_path(tmp_path):
    """As in a container that has the client's host name."""
    (folder := tmp_path / "logs").mkdir()
    spec = _logging._spec(handler := logging.FileHandler(folder / "app.log"))
    handler.close()
    assert _log_handlers._is_near(spec)
    folder.rename(tmp_path / "the client's"), folder.mkdir()
    assert not _log_handlers._is_near(spec)
