"""A node whose rings are served by threads behaves as any other.

Load starts those threads, and a starved machine cannot make enough. So these nodes are told to
have them always, or to start and end them many times a second.
"""

import contextlib
import ctypes
import hashlib
import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import hopstep
from hopstep.exceptions import TaskCancelledError, WorkerCrashedError
from support import PATIENCE, eventually, is_running, location_of, run_hopstep, stop_in


@hopstep.remote
def square(number):
    return number * number


@hopstep.remote
def add(*numbers):
    return sum(numbers)


@hopstep.remote(scheduling_strategy="SPREAD")
def job(first):
    return hopstep.get(add.remote(*[square.remote(first + step) for step in range(first % 7)]))


@hopstep.remote
def parent(number):
    child = square.remote(number)  # @launch
    return hopstep.get(child) + 1


def ring_threads(pid):
    found = set()
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(OSError):
            if (thread / "comm").read_text() == "rings\n":
                found.add(thread.name)
    return found


@contextlib.contextmanager
def checked_load():
    is_over = threading.Event()

    def one_round():
        firsts = [random.randrange(1000) for _ in range(6)]
        answers = hopstep.get([job.remote(first) for first in firsts], timeout=2 * PATIENCE)
        assert answers == [sum(n * n for n in range(it, it + it % 7)) for it in firsts]

    def rounds():
        while not is_over.is_set():
            one_round()

    one_round()
    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(rounds)
        try:
            yield
        finally:
            is_over.set()
        load.result()
    one_round()


@pytest.fixture(params=["always", "in-turns"])
def threaded(request, make_cluster, monkeypatch):
    def make(nodes=1):
        monkeypatch.setenv("HOPSTEP_TEST_RING_THREADS", request.param)
        cluster, seen = make_cluster(nodes, 4), set()
        wanted = 2 if request.param == "always" else 4

        def has_had_threads():
            seen.update(ring_threads(cluster.pid("n0")))
            return len(seen) >= wanted

        with checked_load():
            eventually(has_had_threads, PATIENCE)
        return cluster

    return make


def test_a_workers_messages_keep_their_order(threaded):
    @hopstep.remote(max_retries=0)
    def chain(length):
        # Each launch names a ref that the next message releases.
        total = hopstep.put(0)
        for number in range(length):
            total = add.remote(total, hopstep.put(number))
        return hopstep.get(total)

    threaded()
    with checked_load():
        chains = [chain.remote(300) for _ in range(4)]
        assert hopstep.get(chains, timeout=2 * PATIENCE) == [sum(range(300))] * 4


def test_values_larger_than_a_ring_pass_both_ways(threaded):
    @hopstep.remote(max_retries=0)
    def reverse(value):
        return value[::-1]

    @hopstep.remote(max_retries=0)
    def digest(value):
        return hashlib.sha256(hopstep.get(reverse.remote(reverse.remote(value)))).digest()

    threaded()
    values = [os.urandom(size) for size in (200_000, 262_143, 262_144, 3_000_000, 12_000_000)]
    with checked_load():
        digests = hopstep.get([digest.remote(value) for value in values], timeout=2 * PATIENCE)
    assert digests == [hashlib.sha256(value).digest() for value in values]


def test_a_killed_workers_last_words_come_before_its_end(threaded, capfd):
    @hopstep.remote(max_retries=0)
    def die(number):
        print(f"last words {number}.", flush=True)
        os.kill(os.getpid(), signal.SIGKILL)

    def has_all():
        printed.append(capfd.readouterr().out)
        return all(f"last words {number}." in "".join(printed) for number in range(8))

    threaded()
    printed = []
    with checked_load():
        for number in range(8):
            with pytest.raises(WorkerCrashedError):
                hopstep.get(die.remote(number), timeout=PATIENCE)
    eventually(has_all)


def test_a_worker_that_ruins_its_ring_is_killed(threaded):
    @hopstep.remote(max_retries=0)
    def scribble():
        maps = Path("/proc/self/maps").read_text().splitlines()
        start = next(int(line.split("-")[0], 16) for line in maps if "hopstep-ring" in line)
        ctypes.memset(start, 0xAB, 256)
        time.sleep(100)

    threaded()
    with pytest.raises(WorkerCrashedError):
        hopstep.get(scribble.remote(), timeout=2 * PATIENCE)
    assert hopstep.get(parent.remote(3), timeout=PATIENCE) == 10


def test_a_cancel_reaches_a_running_task(threaded, tmp_path):
    @hopstep.remote
    def linger(folder):
        try:
            (folder / "began").touch()
            time.sleep(100)
        finally:
            (folder / "ended").touch()

    threaded()
    with checked_load():
        ref = linger.remote(tmp_path)
        eventually((tmp_path / "began").exists, PATIENCE)
        hopstep.cancel(ref)
        with pytest.raises(TaskCancelledError):
            hopstep.get(ref, timeout=PATIENCE)
        eventually((tmp_path / "ended").exists, PATIENCE)


def test_jobs_are_right_through_a_kill(threaded):
    cluster = threaded(3)
    with checked_load():
        cluster.kill("n1")
        cluster.wait_for_state("n1", "lost", PATIENCE)


def test_jobs_are_right_through_a_drain(threaded):
    cluster = threaded(3)
    with checked_load():
        processes = cluster.processes("n1")
        run_hopstep("drain", "n1", cluster=cluster)
        eventually(lambda: not any(map(is_running, processes)), PATIENCE)


@pytest.mark.debugger
def test_a_step_lands_beside_production(threaded):
    from hopstep.debug import Session

    threaded()
    with checked_load(), Session() as session:
        ref, stop = stop_in(session, location_of(__file__, "launch"), parent, 1234)
        landing = stop.into(timeout=PATIENCE)
        assert landing.value("number") == 1234
        landing.resume()
        assert hopstep.get(ref, timeout=PATIENCE) == 1234**2 + 1
