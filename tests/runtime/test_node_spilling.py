"""A node gives up its own memory before it ends a task, and counts all that tasks use."""

import contextlib
import ctypes
import mmap
import os
import time
import zlib

import psutil
import pytest

import hopstep
from hopstep.exceptions import OutOfMemoryError, RefusedError
from support import PATIENCE, eventually
from support.by_hand import NodesByHand
from traces import lines, note, until

MIB = 1 << 20


def result(refs):
    return hopstep.get(refs, timeout=2 * PATIENCE)


def filled(mebibytes, flags=mmap.MAP_PRIVATE):
    pages = mmap.mmap(-1, mebibytes * MIB, flags)
    for at in range(0, len(pages), mmap.PAGESIZE):
        pages[at] = 1
    return pages


def fill_reservation(mebibytes, spare=50, seconds=1.5):
    """It keeps the memory for several of the node's measurements."""
    hold = hopstep.remote(lambda: len((filled(mebibytes), time.sleep(seconds))[0]))
    ref = hold.options(max_retries=0, memory=(mebibytes + spare) * MIB).remote()
    assert result(ref) == mebibytes * MIB


@pytest.fixture
def start_node(tmp_path):
    def start(memory, disk=None):
        nodes.start("a", "--workers", 2, "--memory", memory, disk=disk)
        stack.enter_context(hopstep.init(nodes.file))
        return nodes

    with contextlib.ExitStack() as stack:
        nodes = stack.enter_context(NodesByHand(tmp_path, "a", "b"))
        yield start


@pytest.mark.parametrize("disk", [None, "16m"])
@pytest.mark.parametrize(("memory", "failures", "kept"), [("400MiB", 50, 280), ("512MiB", 80, 300)])
def test_records_of_failures_leave_a_task_its_reservation(start_node, disk, memory, failures, kept):
    start_node(memory, disk)
    parse = hopstep.remote(lambda rows: 1 / 0)
    for _ in range(failures):
        with pytest.raises(ZeroDivisionError):
            result(parse.remote(os.urandom(3 * MIB)))
    fill_reservation(kept, seconds=4)


@pytest.mark.parametrize("disk", [None, "16m"])
@pytest.mark.parametrize(
    ("memory", "table", "kept", "spare"), [("512MiB", 40, 380, 50), ("1GiB", 100, 700, 100)]
)
def test_unused_copies_leave_a_task_its_reservation(start_node, disk, memory, table, kept, spare):
    start_node(memory, disk)
    tables, check = [os.urandom(table * MIB) for _ in range(4)], hopstep.remote(zlib.crc32)
    refs, right = list(map(hopstep.put, tables)), list(map(zlib.crc32, tables))
    assert [result(check.remote(ref)) for ref in refs] == right
    fill_reservation(kept, spare, seconds=4)
    assert [result(check.remote(ref)) for ref in refs] == right


@pytest.mark.parametrize("size", [100_000, 8 * MIB])
def test_a_waiting_tasks_values_leave_another_its_reservation(start_node, size):
    @hopstep.remote(max_retries=0)
    def keep():
        def value(number):
            return number.to_bytes(4) * (size // 4)

        refs = [hopstep.put(value(number)) for number in range(200 * MIB // size)]
        fill_reservation(340)
        return all(hopstep.get(ref) == value(number) for number, ref in enumerate(refs))

    start_node("512MiB")
    assert result(keep.remote())


def test_queued_arguments_leave_a_task_its_reservation(start_node, tmp_path):
    @hopstep.remote(max_retries=0)
    def batch():
        gate = hopstep.remote(lambda: until((tmp_path / "go").exists, 4 * PATIENCE)).remote()
        check = hopstep.remote(lambda rows, right, _: zlib.crc32(rows) == right)
        batches = (number.to_bytes(4) * (MIB // 4) for number in range(450))
        refs = [check.remote(rows, zlib.crc32(rows), gate) for rows in batches]
        hopstep.wait(refs, timeout=0)
        note(tmp_path / "launched")
        return sum(hopstep.get(refs))

    start_node("400MiB")
    ref = batch.remote()
    eventually((tmp_path / "launched").exists, 2 * PATIENCE)
    fill_reservation(100)
    note(tmp_path / "go")
    assert result(ref) == 450


@hopstep.remote(max_retries=0, num_cpus=0.1)
def keep_until(gate, mebibytes):
    pages = filled(mebibytes)
    until(gate.exists, 4 * PATIENCE)
    return len(pages)


def test_saved_results_leave_a_task_its_reservation(start_node, tmp_path):
    @hopstep.remote(memory=600 * MIB, max_retries=0)
    def keep():
        pages = filled(540)
        note(tmp_path / "filled")
        until((tmp_path / "go").exists, 4 * PATIENCE)
        return len(pages)

    start_node("1GiB")
    kept = keep.remote()
    eventually((tmp_path / "filled").exists, PATIENCE)
    for job in [hopstep.submit(hopstep.remote(os.urandom), 100 * MIB) for _ in range(6)]:
        # These have reserved nothing.
        with contextlib.suppress(OutOfMemoryError):
            job.result(4 * PATIENCE)
    note(tmp_path / "go")
    assert result(kept) == 540 * MIB


@pytest.mark.parametrize(("memory", "kept"), [("256MiB", 300), ("512MiB", 700)])
def test_shared_pages_count_towards_a_nodes_memory(start_node, memory, kept):
    hold = hopstep.remote(lambda: len((filled(kept, mmap.MAP_SHARED), time.sleep(4))[0]))
    start_node(memory)
    with pytest.raises(OutOfMemoryError):
        result(hold.options(max_retries=0).remote())


def test_shared_pages_that_a_task_only_reads_are_not_its_own(start_node):
    @hopstep.remote(max_retries=0)
    def read(path):
        with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as pages:
            return (pages.find(b"x"), time.sleep(1.5))[0]

    start_node("256MiB")
    with open(ctypes.CDLL(None).memfd_create(b"table", 0), "wb", buffering=0) as table:
        os.pwrite(table.fileno(), b"x", 300 * MIB)
        assert result(read.remote(f"/proc/{os.getpid()}/fd/{table.fileno()}")) == 300 * MIB


def test_a_value_that_a_task_maps_is_counted_once(start_node):
    numpy = pytest.importorskip("numpy")
    start_node("512MiB")
    add = hopstep.remote(lambda table: (int(table.sum()), filled(120), time.sleep(1.5))[0])
    table = hopstep.put(numpy.ones(200 * MIB, "uint8"))
    assert result(add.options(max_retries=0).remote(table)) == 200 * MIB


def test_many_small_tasks_keep_to_a_nodes_memory(start_node, tmp_path):
    start_node("256MiB")
    refs = [keep_until.remote(tmp_path / "never", 45) for _ in range(10)]
    ended, _ = hopstep.wait(refs, num_returns=5, timeout=PATIENCE)
    assert len(ended) == 5
    for ref in ended:
        with pytest.raises(OutOfMemoryError):
            result(ref)


def test_a_sweep_over_variables_leaves_few_processes(start_node):
    node = psutil.Process(start_node("4GiB").running["a"].pid)
    trial = hopstep.remote(lambda: (os.environ["TRIAL"], os.getpid()))

    def pid_of(number):
        env = {"env_vars": {"TRIAL": str(number)}}
        name, pid = result(trial.options(runtime_env=env).remote())
        assert name == str(number)
        return pid

    assert list(map(pid_of, range(12))) == list(map(pid_of, range(12))), "a short round stays warm"
    list(map(pid_of, range(12, 44)))
    eventually(lambda: len(node.children(recursive=True)) <= 74, PATIENCE)


def test_a_clients_value_with_a_ref_inside_and_no_room_fails_only_its_reader(start_node, tmp_path):
    @hopstep.remote(max_retries=0)
    def bystander():
        note(tmp_path / "began")
        return until((tmp_path / "go").exists, 4 * PATIENCE)

    def read(size):
        value = hopstep.put((b"x" * size, hopstep.put(1)))
        return result(hopstep.remote(lambda it: len(it[0]) + hopstep.get(it[1])).remote(value))

    start_node("256MiB", "16m")
    running = bystander.remote()
    eventually((tmp_path / "began").exists, PATIENCE)
    with pytest.raises(RefusedError, match="a has no room for a value of 300 MiB"):
        read(300 * MIB)
    note(tmp_path / "go")
    assert result(running)
    assert read(6 * MIB) == 6 * MIB + 1


def test_a_returned_refs_value_with_no_room_gives_its_reader_an_error(start_node, tmp_path):
    @hopstep.remote(node="b")
    def table():
        until((tmp_path / "returned").exists, 2 * PATIENCE)
        note(tmp_path / "runs")
        return bytes(40 * MIB)

    @hopstep.remote(node="a", max_retries=0)
    def parent():
        ref = hopstep.get(hopstep.remote(node="b")(lambda: table.remote()).remote())
        note(tmp_path / "returned")
        try:
            return len(hopstep.get(ref))
        except OutOfMemoryError as error:
            return str(error)

    start_node("90MiB", "16m").start("b", "--workers", 3)
    assert "a has no room for a value of 40 MiB" in result(parent.remote())
    assert len(lines(tmp_path / "runs")) == 1
