"""One client's work never keeps another's from starting for good."""

import asyncio
import contextlib
import json
import os
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil
import pytest
from runtime_tasks import add, echo, gated

import hopstep
from hopstep.exceptions import RefusedError
from known_issues.open_bugs import expect, known
from support import PATIENCE, environment, eventually, run_hopstep, run_script

MIB = 1 << 20


@pytest.fixture
def other_client(write_script):
    """Runs a script until the test ends, and returns once it has printed a line."""
    started = []

    def start(cluster, source):
        words = [sys.executable, "-u", write_script(source)]
        started.append(subprocess.Popen(words, env=environment(cluster), stdout=subprocess.PIPE))
        assert started[-1].stdout.readline()

    yield start
    for client in started:
        client.kill()
        client.communicate()


ONE_LONG_TASK = """
    import time, hopstep
    def serve():
        table = bytearray(b"x") * (SIZE << 20)
        print("ready", flush=True)
        time.sleep(600)
    hopstep.get(hopstep.remote(serve).remote())
"""


@hopstep.remote(memory=600 * MIB)
def nested(depth):
    return hopstep.get(nested.remote(depth - 1)) + 1 if depth else 0


def test_nested_reservations_go_on_beside_other_work(make_cluster, other_client):
    other_client(make_cluster(1, 4, memory="1GiB"), ONE_LONG_TASK.replace("SIZE", "1"))
    assert hopstep.get(nested.remote(2), timeout=PATIENCE) == 2


TURNS = """
    import time, hopstep
    @hopstep.remote
    def run(step, *args):
        return step(*args)
    def produce():
        time.sleep(1)
        return hopstep.get(run.remote(abs, -41))
    def consume(box):
        return hopstep.get(box[0]) + 1
    def report(box):
        return hopstep.get(run.remote(consume, box))
    def job():
        return hopstep.get(run.remote(report, [run.remote(produce)]))
"""
TAKES_TURNS = f"{TURNS}    print(hopstep.get(run.remote(job), timeout={PATIENCE}))"


def test_a_job_that_takes_turns_with_itself_goes_on_beside_other_work(
    make_cluster, other_client, write_script
):
    """The job has a client of its own, as this one's workers grow with the tests before it."""
    cluster = make_cluster(1, 4, memory="1GiB", connect=False)
    other_client(cluster, ONE_LONG_TASK.replace("SIZE", "800"))
    assert run_script(write_script(TAKES_TURNS, "turns.py"), cluster=cluster).stdout == "42\n"


FILLS_THE_NODE = """
    import os, time, hopstep
    def serve():
        table = bytearray(b"x") * (1915 << 20)
        print("ready", flush=True)
        while not os.path.exists(GATE):
            time.sleep(0.05)
    hopstep.get(hopstep.remote(max_retries=0)(serve).remote())
"""
OPENS_THE_GATE_IF_STALLED = f"""
    ref = run.remote(job)
    if hopstep.wait([ref], timeout=20)[1]:
        open(GATE, "w").close()
    print(hopstep.get(ref, timeout={PATIENCE}))
"""


@known("a node that is 15/16 full starts no process for a stalled job")
def test_a_small_job_goes_on_in_the_last_sixteenth_of_a_node(
    make_cluster, other_client, write_script, tmp_path
):
    """Only a stall that ends when the memory is freed, with no task failed, counts as the bug."""

    def usage():
        return json.loads(run_hopstep("top", "--json", cluster=cluster).stdout)["nodes"][0]

    cluster, gate = make_cluster(1, 4, memory="2GiB", connect=False), tmp_path / "gate"
    other_client(cluster, FILLS_THE_NODE.replace("GATE", repr(str(gate))))
    eventually(lambda: 16 * (node := usage())["memory_used"] >= 15 * node["memory_total"])
    source = TURNS + OPENS_THE_GATE_IF_STALLED.replace("GATE", repr(str(gate)))
    assert run_script(write_script(source, "turns.py"), cluster=cluster).stdout == "42\n"
    assert usage()["failed"] == 0
    expect(gate.exists(), False)


@hopstep.remote
def count(depth):
    return hopstep.get(count.remote(depth - 1)) + 1 if depth else 0


def test_another_clients_memory_gets_no_small_job_refused(make_cluster, other_client):
    neighbour = ONE_LONG_TASK.replace("SIZE", "1945").replace("sleep(600)", "sleep(6)")
    other_client(make_cluster(1, 4, memory="2GiB"), neighbour)
    time.sleep(2)
    assert hopstep.get(count.remote(20), timeout=PATIENCE) == 20


def test_a_large_reservation_starts_beside_a_stream_of_small_ones(make_cluster, other_client):
    stream = """
        import time, hopstep
        step = hopstep.remote(memory=200 << 20)(lambda n: time.sleep(0.05 + n % 7 / 70))
        refs = [step.remote(n) for n in range(8000)]
        print(hopstep.get(refs[20]))
        hopstep.get(refs)
    """
    other_client(make_cluster(1, 4, memory="1GiB"), stream)
    assert hopstep.get(echo.options(memory=900 * MIB).remote(7), timeout=PATIENCE) == 7


def test_small_shares_of_a_cpu_shut_out_no_other_client(make_cluster, other_client, tmp_path):
    batch = """
        import pathlib, time, hopstep
        @hopstep.remote(num_cpus=0.25)
        def download(mark):
            mark.touch()
            time.sleep(600)
        folder = pathlib.Path(__file__).parent
        print(len(refs := [download.remote(folder / f"began-{n}") for n in range(40)]))
        hopstep.get(refs)
    """
    other_client(make_cluster(1, 2), batch)
    eventually(lambda: len(list(tmp_path.glob("began-*"))) == 8)
    assert hopstep.get(echo.remote(7), timeout=PATIENCE) == 7


@hopstep.remote(max_retries=0)
async def give_up_awaits(gate, count, node_pid):
    """The CPU time of the worker and its node, and the real time less their waits for a core."""

    def used():
        stats = [Path(f"/proc/self/task/{threading.get_native_id()}/schedstat")]
        stats += Path(f"/proc/{node_pid}/task").glob("*/schedstat")
        queued = 0
        for file in stats:
            with contextlib.suppress(OSError):
                queued += int(file.read_text().split()[1]) / 1e9
        cpu = time.process_time() + sum(psutil.Process(node_pid).cpu_times()[:2])
        return cpu, time.monotonic() - queued

    model = gated.remote(gate, 0)
    awaits = [asyncio.ensure_future(add.remote(model, n)) for n in range(count)]
    await asyncio.sleep(0)
    hopstep.nodes()  # The node has now read every request.
    before = used()
    for each in awaits:
        each.cancel()
    await asyncio.wait(awaits)
    hopstep.nodes()
    return [now - then for now, then in zip(used(), before, strict=True)]


def test_giving_up_many_awaits_takes_no_quadratic_time(make_cluster, tmp_path):
    node_pid = make_cluster(1, 2).pid("n0")
    assert max(hopstep.get(give_up_awaits.remote(tmp_path / "never", 150_000, node_pid))) < 10


@hopstep.remote(node="n0", shares_process=True, max_retries=1, retry_exceptions=True)
def careful(folder):
    if not (folder / "crashed").exists():
        hopstep.get(gated.options(node="n1").remote(folder / "neighbour began"))
        (folder / "woken").touch()
        time.sleep(PATIENCE)
    if not (folder / "raised").exists():
        (folder / "raised").touch()
        raise ConnectionResetError("the one passing error")
    return "priced"


@hopstep.remote(node="n0", shares_process=True)
def crashes_once(folder):
    if hopstep.current().attempt == 1:
        (folder / "neighbour began").touch()
        eventually((folder / "woken").exists)
        (folder / "crashed").touch()
        os._exit(1)


def test_a_neighbours_crash_costs_no_retry_to_the_task_that_woke_last(make_cluster, tmp_path):
    make_cluster(2, 1)
    # With all three in reach from the start, they have one state, and so can share a process.
    hopstep.put((careful, echo, crashes_once))
    ref = careful.remote(tmp_path)
    hopstep.get(echo.options(node="n0", shares_process=True).remote(0))
    hopstep.get(crashes_once.remote(tmp_path), timeout=PATIENCE)
    assert hopstep.get(ref, timeout=PATIENCE) == "priced"


@hopstep.remote(node="n0", shares_process=True, max_retries=0)
def pay(folder):
    ref = gated.options(node="n1").remote(folder / "go")
    (folder / "began").touch()
    hopstep.get(ref)
    return "paid"


@hopstep.remote(node="n0")
def hold_memory(folder):
    table = b"x" * (400 << 20)
    hopstep.get(gated.options(node="n1").remote(folder / "go"))
    return len(table)


@hopstep.remote(node="n0", shares_process=True)
def crashes_at_first():
    if hopstep.current().attempt == 1:
        os._exit(1)


def test_a_neighbours_crash_on_a_crowded_node_fails_no_task(make_cluster, tmp_path):
    cluster = make_cluster(2, 1, memory="512MiB")
    hopstep.put((hold_memory, pay, crashes_at_first))
    held = hold_memory.remote(tmp_path)

    def node():
        nodes = json.loads(run_hopstep("top", "--json", cluster=cluster).stdout)["nodes"]
        return next(it for it in nodes if it["name"] == "n0")

    eventually(lambda: node()["memory_used"] > 400 << 20, PATIENCE)
    ref = pay.remote(tmp_path)
    eventually(lambda: (tmp_path / "began").exists() and node()["running"] == 0, PATIENCE)
    hopstep.get(crashes_at_first.remote(), timeout=PATIENCE)
    (tmp_path / "go").touch()
    assert hopstep.get([ref, held], timeout=PATIENCE) == ["paid", 400 << 20]


def test_a_short_wait_lets_no_new_job_into_a_tasks_memory(make_cluster):
    @hopstep.remote(memory=700 << 20, max_retries=0, node="n0")
    def job():
        began, table = time.monotonic(), bytearray(b"x") * (650 << 20)
        time.sleep(1)
        hopstep.get(hopstep.remote(time.sleep).options(node="n1").remote(0.3))
        return began, time.monotonic(), len(table)

    def knows_its_limit():
        with contextlib.suppress(RefusedError):
            return hopstep.get(echo.options(node="n0", memory=1 << 50).remote(False))
        return True

    make_cluster(2, 2, memory="1G")
    eventually(knows_its_limit, PATIENCE)
    first, second = sorted(hopstep.get([job.remote(), job.remote()], timeout=2 * PATIENCE))
    assert second[0] > first[1]


@pytest.mark.parametrize("timeout", [0.02, 0])
def test_a_parent_with_a_progress_loop_gets_its_child(make_cluster, timeout):
    @hopstep.remote(memory=600 * MIB)
    def parent():
        # For the node to measure its memory.
        time.sleep(2)
        ref = echo.options(memory=600 * MIB).remote(7)
        while not hopstep.wait([ref], timeout=timeout)[0]:
            time.sleep(0.1)
        return hopstep.get(ref)

    make_cluster(1, 2, memory="1G")
    assert hopstep.get(parent.remote(), timeout=PATIENCE) == 7


def test_a_task_that_polls_lends_its_memory_to_no_sibling(make_cluster, tmp_path):
    @hopstep.remote(memory=600 * MIB)
    def search():
        (mark := tmp_path / "in use").touch(exist_ok=False)
        stop = hopstep.remote(num_cpus=0, node="n1")(time.sleep).remote(3)
        while not hopstep.wait([stop], timeout=0)[0]:
            time.sleep(0.05)
        mark.unlink()

    both = hopstep.remote(lambda: hopstep.get([search.options(node="n0").remote() for _ in "ab"]))
    make_cluster(2, 2, memory="1G")
    assert hopstep.get(both.remote(), timeout=PATIENCE) == [None, None]
