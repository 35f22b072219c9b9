"""Floods get a bounded answer."""

import mmap
import signal
import subprocess
import sys

import pytest
from runtime_tasks import add, echo, gated

import hopstep
from support import eventually, run_script, suspend

PRINTER = """
    import os, sys, time, hopstep

    @hopstep.remote
    def babble(marker):
        print("ready")
        while not os.path.exists(marker + ".go"):
            time.sleep(0.01)
        for _ in range(4000):
            print("x" * 50_000)
        open(marker, "w").close()
        return "done"

    hopstep.init(num_cpus=1)
    print(hopstep.get(babble.remote(sys.argv[1])), file=sys.stderr)
"""


@pytest.mark.parametrize("is_frozen", [False, True], ids=["in the client", "in the node"])
def test_printing_that_nobody_reads_is_dropped_past_the_limit(write_script, tmp_path, is_frozen):
    marker = tmp_path / "printed"
    words = [sys.executable, write_script(PRINTER), marker]
    with subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as client:
        try:
            assert client.stdout.readline() == b"ready\n"
            if is_frozen:
                suspend(client)
            marker.with_suffix(".go").touch()
            eventually(marker.exists)
            client.send_signal(signal.SIGCONT)
            printed, errors = client.communicate(timeout=60)
        finally:
            client.kill()
    assert 60 << 20 < len(printed) < 140 << 20
    assert b"some text is dropped" in errors
    assert errors.endswith(b"done\n")


@pytest.mark.parametrize(
    ("padding", "fewest", "most"),
    [(0, 200_000, 202_048), (8 << 20, 64, 68)],
    ids=["tasks", "bytes"],
)
def test_a_task_that_launches_without_end_blocks(make_cluster, tmp_path, padding, fewest, most):
    tally = tmp_path / "launched"
    tally.write_bytes(bytes(8))

    @hopstep.remote
    def flood(boxed):
        with tally.open("r+b") as file, mmap.mmap(file.fileno(), 8) as shared:
            for count in range(1, 2 * most):
                add.remote(boxed[0], bytes(padding))
                shared[:] = count.to_bytes(8)
        return count

    @hopstep.remote
    def modest():
        return sum(hopstep.get([echo.remote(1) for _ in range(1000)]))

    make_cluster(2, 1)
    gate = gated.options(node="n1").remote(tmp_path / "go", b"")
    flooding = flood.options(node="n0").remote([gate])
    eventually(lambda: int.from_bytes(tally.read_bytes()) >= fewest, 60)
    # It can start only in the flooder's slot.
    assert hopstep.get(modest.options(node="n0").remote(), timeout=60) == 1000
    assert int.from_bytes(tally.read_bytes()) <= most
    # Children whose argument has failed end at once, which makes room.
    hopstep.cancel(gate)
    assert hopstep.get(flooding, timeout=60) == 2 * most - 1


def test_endless_recursion_is_refused(make_cluster):
    @hopstep.remote
    def descend():
        return descend.remote()

    make_cluster(1, 1)
    ref, levels = descend.remote(), 0
    with pytest.raises(hopstep.exceptions.RefusedError, match="more than 10000 deep"):
        while True:
            ref = hopstep.get(ref, timeout=30)
            levels += 1
    assert levels == 10_001


def test_a_tasks_long_get_keeps_its_order_and_ends_at_the_first_error(cluster, tmp_path):
    @hopstep.remote
    def fail(why):
        raise KeyError(why)

    @hopstep.remote
    def read(gate):
        refs = [echo.remote(index) for index in range(5000)]
        assert hopstep.get(refs) == [*range(5000)]
        early, late = fail.remote("early"), fail.remote("late")
        hopstep.get([*refs, early, gated.remote(gate), *refs, late])

    with pytest.raises(KeyError, match="early"):
        hopstep.get(read.remote(tmp_path / "gate"), timeout=60)
    (tmp_path / "gate").touch()


SWEEP = """
    import sys, threading, time, hopstep, rates

    def closed_over(day):
        table = bytes([day]) * (16 << 20)
        return lambda _: table[0]

    def sweep():
        for day in range(48):
            if sys.argv[1] == "state":
                rates.TABLE = bytes([day]) * (16 << 20)
            task = rates.first if sys.argv[1] == "state" else closed_over(day)
            refs.append(hopstep.remote(task).remote(gate))

    hopstep.init(num_cpus=1)
    gate, refs = hopstep.remote(time.sleep).remote(600), []
    sweeper = threading.Thread(target=sweep)
    sweeper.start()
    while len(refs) < 32:
        time.sleep(0.05)
    # Nothing tells that it is blocked, but a sweep that is not would go on.
    sweeper.join(2)
    print(len(refs))
    hopstep.cancel(gate, force=True)
    sweeper.join()
    print(len(hopstep.wait(refs, num_returns=len(refs))[0]))
"""


@pytest.mark.parametrize("holder", ["state", "closure"])
def test_what_only_unfinished_tasks_keep_counts_as_their_arguments(write_script, holder):
    write_script("TABLE = b''\ndef first(_):\n    return TABLE[0]\n", "rates.py")
    done = run_script(write_script(SWEEP), holder)
    assert done.returncode == 0, done.stderr
    blocked_at, ended = map(int, done.stdout.split())
    assert 32 <= blocked_at <= 40 and ended == 48


def test_a_task_that_launches_large_closures_blocks(make_cluster, tmp_path):
    def closed_over(count):
        table = bytes([count]) * (8 << 20)
        return lambda _: table[0]

    @hopstep.remote
    def flood(boxed):
        refs = []
        for count in range(1, 73):
            refs.append(hopstep.remote(closed_over(count)).remote(boxed[0]))
            (tmp_path / str(count)).touch()
        return hopstep.get(refs)

    make_cluster(1, 2)
    flooding = flood.remote([gated.remote(tmp_path / "gate")])
    # 64 of them reach the limit of 512 MiB.
    eventually((tmp_path / "64").exists, 60)
    assert not hopstep.wait([flooding], timeout=3)[0] and not (tmp_path / "68").exists()
    (tmp_path / "gate").touch()
    assert hopstep.get(flooding, timeout=60) == [*range(1, 73)]
