"""A store or a disk that is short of room."""

import contextlib
import os
import socket
import threading

import pytest

import hopstep
from support import PATIENCE
from support.machines import Machines, connected
from support.small_disks import on_small_disk

EMPTY_VOTER = """
    def outcome():
        if "No space left" in machines.said("n2"):
            said = run_hopstep("status", cluster=machines.through("n0")).stdout
            return "The store on n2 has not caught up" in said and "full"
        return any(machines.store("n2").glob("mark-*")) and "caught up"

    with contextlib.closing(Machines(top, 3)) as machines:
        machines.start("n0", options=("--found", f"--join={machines.addresses['n0']}"))
        machines.settle()
        with connected(machines.through("n0")):
            for _ in range(50):
                hopstep.submit(os.urandom, 2 << 20).result(PATIENCE)
        machines.start("n1", "n2")
        print(eventually(outcome, 2 * PATIENCE))
"""


@pytest.mark.parametrize(("size", "expected"), [(160, "caught up"), (60, "full")])
def test_an_empty_voter_needs_room_for_the_state_once_or_shows_as_behind(tmp_path, size, expected):
    assert on_small_disk(EMPTY_VOTER, tmp_path / "n2", size) == expected


@contextlib.contextmanager
def resetting_relay(target, size):
    """It ends the first connection that has carried `size` bytes, once they are all delivered."""
    host, port = target.split(":")
    first, ends = threading.Lock(), [socket.create_server(("127.0.0.1", 0))]

    def pump(source, sink):
        carried = 0
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
                if (carried := carried + len(data)) > size and first.acquire(blocking=False):
                    source.settimeout(0.005)
        for end, how in (source, socket.SHUT_RDWR), (sink, socket.SHUT_WR):
            with contextlib.suppress(OSError):
                end.shutdown(how)

    def accept():
        with contextlib.suppress(OSError):
            while True:
                ends.append(near := ends[0].accept()[0])
                ends.append(far := socket.create_connection((host, int(port))))
                for way in (near, far), (far, near):
                    threading.Thread(target=pump, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    try:
        yield f"127.0.0.1:{ends[0].getsockname()[1]}"
    finally:
        for end in ends:
            with end, contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def test_a_save_that_is_sent_again_is_not_refused_for_the_room_of_its_first_try(tmp_path):
    size, limit = 20_000_000, "--store-limit=30MB"
    with (
        contextlib.closing(Machines(tmp_path, 3)) as machines,
        resetting_relay(machines.addresses["n0"], size) as relay,
    ):
        machines.start("n0", options=("--found", f"--advertise={relay}", limit))
        machines.start("n1", "n2", options=(limit,))
        machines.settle()
        with connected(machines.through("n1")):
            assert hopstep.submit(len, os.urandom(size)).result(PATIENCE) == size


DRAIN = """
    with contextlib.closing(Machines(top, 3)) as machines:
        machines.found()
        fill("n2")
        with connected(machines.through("n0")):
            hopstep.submit(os.urandom, 8 << 20)
            machines.hear("n2", "has failed")
        words = [*HOPSTEP, "drain", "n1", "--cluster", machines.file]
        with subprocess.Popen(words, stdout=subprocess.DEVNULL) as drain:
            n1, why = machines.processes["n1"], "the majority needs its vote"
            eventually(lambda: n1.poll() is not None or why in machines.said("n1"), PATIENCE)
            drain.kill()
        print("stays" if machines.processes["n1"].poll() is None else "left")
"""


def test_a_drain_leaves_a_majority_beside_a_failed_store(tmp_path):
    assert on_small_disk(DRAIN, tmp_path / "n2", 40) == "stays"


EXPIRED = """
    def is_saved():
        with contextlib.suppress(hopstep.exceptions.RefusedError):
            return hopstep.submit(len, os.urandom(20 << 20)).result(PATIENCE)

    with contextlib.closing(Machines(top, 1)) as machines:
        machines.found(options=("--retention=1s",))
        with connected(machines.file):
            assert is_saved()
            for _ in range(2):
                assert any(time.sleep(1) or is_saved() for _ in range(5))
            print("saved")
"""


def test_a_job_fits_again_once_the_store_is_empty(tmp_path):
    assert on_small_disk(EXPIRED, tmp_path / "n0", 105) == "saved"


INTERIM = """
    with contextlib.closing(Machines(top, 3)) as machines:
        machines.found()
        machines.kill("n1")
        machines.order("paid", "n0")
        machines.kill()
        machines.start("n0")
        machines.hear("n0", "waiting to join")
        machines.kill()
        fill("n0")
        machines.start("n0", "n1")
        print(machines.hear("n0", "is serving|cannot use the store|interim.* has failed")[0])
        # It has stayed up, so the last voter ends the wait.
        (top / "n0/filler").unlink()
        machines.start("n2")
        machines.settle()
"""


def test_a_voter_on_a_full_disk_serves_while_saving_waits(tmp_path):
    assert on_small_disk(INTERIM, tmp_path / "n0", 40) == "is serving"
