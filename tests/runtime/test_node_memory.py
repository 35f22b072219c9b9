"""A node's own heap, its values and its waiting saved jobs are within its memory."""

import hashlib
import os
import resource
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

import hopstep
from hopstep.exceptions import OutOfMemoryError, WorkerCrashedError
from support import PATIENCE, eventually
from support.by_hand import NodesByHand
from traces import note, until

MIB = 1 << 20


def heap(pid):
    _, resident, shared, *_ = map(int, Path(f"/proc/{pid}/statm").read_text().split())
    return (resident - shared) * resource.getpagesize()


def test_a_kept_ref_costs_its_node_little_and_reads_the_same(make_cluster):
    # The first quarter of a million are kept whole.
    early, count = 255_000, 355_000

    def value_of(n):
        return n if n % 50 else str(n) * 20

    @hopstep.remote(max_retries=0)
    def keep():
        refs = [hopstep.put(value_of(n)) for n in range(early)]
        hopstep.get(refs[-1])
        before = heap(node)
        refs += [hopstep.put(value_of(n)) for n in range(early, count)]
        hopstep.get(refs[-1])
        each = (heap(node) - before) / (count - early)
        refs += [hopstep.remote(value_of).remote(n) for n in range(count, count + 500)]
        hopstep.get(refs[-500:])
        echo = hopstep.remote(lambda value, boxed: (value, hopstep.get(boxed[0])))
        echoed = hopstep.get(echo.options(node="n1").remote(refs[-1], [refs[-2]]))
        is_same = hopstep.get(refs[early:]) == list(map(value_of, range(early, len(refs))))
        return each, is_same, echoed, refs[300_000]

    node = make_cluster(2, 1).pid("n0")
    each, is_same, echoed, returned = hopstep.get(
        keep.options(node="n0").remote(), timeout=3 * PATIENCE
    )
    # A whole object alone has over 200 bytes.
    assert each < 180
    assert is_same and echoed == (count + 499, count + 498)
    assert hopstep.get(returned, timeout=PATIENCE) == value_of(300_000)


def test_all_the_refs_of_a_crashed_task_are_freed(tmp_path):
    @hopstep.remote(max_retries=0)
    def crash():
        refs = [hopstep.put(n) for n in range(30_000)]
        refs.append(hopstep.put(bytes(MIB)))
        hopstep.get(refs[-1])
        note(tmp_path / "kept")
        until((tmp_path / "go").exists, 4 * PATIENCE)
        os._exit(1)

    def has_value_file():
        folder = f"/proc/{nodes.running['a'].pid}/fd"
        return (
            "hopstep-value"
            in subprocess.run(
                ["ls", "-l", folder], capture_output=True, text=True, check=False
            ).stdout
        )

    with NodesByHand(tmp_path, "a") as nodes:
        nodes.start("a", "--workers", 1)
        with hopstep.init(nodes.file):
            ref = crash.remote()
            eventually((tmp_path / "kept").exists, PATIENCE)
            assert has_value_file()
            note(tmp_path / "go")
            with pytest.raises(WorkerCrashedError):
                hopstep.get(ref, timeout=PATIENCE)
            # It is the last of them.
            eventually(lambda: not has_value_file(), PATIENCE)


def test_a_wait_on_a_long_list_keeps_the_order_of_both_parts(make_cluster, tmp_path):
    make_cluster(1, 1)
    gate = hopstep.remote(lambda: until((tmp_path / "go").exists, 2 * PATIENCE)).remote()
    after = hopstep.remote(lambda _: None)
    refs = [hopstep.put(n) if n % 3 else after.remote(gate) for n in range(300)]
    for count in 1, 7, 50, 142:
        first = [ref for ref in refs if ref in set(hopstep.wait(refs, len(refs), timeout=0)[0])][
            :count
        ]
        ready, rest = hopstep.wait(refs, num_returns=count)
        assert (len(ready), ready, rest) == (
            count,
            first,
            [ref for ref in refs if ref not in first],
        )
        refs = rest
    note(tmp_path / "go")


def test_saved_jobs_that_wait_go_to_disk(make_cluster, tmp_path):
    def digest(order):
        until((tmp_path / "go").exists, 4 * PATIENCE)
        return hashlib.sha256(order).digest()

    def submit(n):
        order = os.urandom(3 * MIB if n % 100 == 99 else 200_000)
        return hopstep.submit(digest, order), hashlib.sha256(order).digest()

    # Of two nodes only the first has a store.
    node = make_cluster(2, 1, node="n1", memory="192MiB").pid("n1")
    with ThreadPoolExecutor(4) as pool:
        jobs = list(pool.map(submit, range(1000)))
    assert heap(node) < 192 * MIB
    note(tmp_path / "go")
    assert all(job.result(2 * PATIENCE) == right for job, right in jobs)


def test_a_voter_stops_growing_once_its_cache_is_full(tmp_path):
    heaps = []

    def save(_):
        assert len(hopstep.submit(os.urandom, 30_000).result(PATIENCE)) == 30_000
        heaps.append(heap(nodes.running["a"].pid))

    # The store takes hundreds of megabytes, so it is not left behind.
    with TemporaryDirectory(dir=tmp_path) as folder, NodesByHand(Path(folder), "a") as nodes:
        nodes.start("a", "--workers", 1)
        with hopstep.init(nodes.file), ThreadPoolExecutor(32) as pool:
            list(pool.map(save, range(7000)))
    # The store's caches have 72 MiB.
    assert min(heaps[-500:]) < 110 * MIB


@hopstep.remote(max_retries=0)
def fill(mib, gate):
    data = b"x" * (mib * MIB)
    until(gate.exists, 2 * PATIENCE)
    return len(data) // MIB


def test_values_that_the_disk_has_no_room_for_count_against_a_nodes_memory(tmp_path):
    @hopstep.remote(max_retries=0, memory=64 * MIB)
    def keep():
        tables = [hopstep.put(bytes(20 * MIB)) for _ in range(9)]
        with pytest.raises(OutOfMemoryError):
            hopstep.get(fill.remote(380, tmp_path / "never"), timeout=PATIENCE)
        return [len(hopstep.get(table)) for table in tables]

    with NodesByHand(tmp_path, "a") as nodes:
        nodes.start("a", "--workers", 1, "--memory", "512MiB", disk="16m")
        with hopstep.init(nodes.file):
            assert hopstep.get(keep.remote(), timeout=2 * PATIENCE) == [20 * MIB] * 9


# In a mount namespace, plain files stand in for the groups. Only the node's own has a limit.
FAKE_GROUPS = """
    set -e
    mount -t tmpfs none /sys/fs/cgroup
    v1=$(sed -n 's/^[0-9]*:memory://p' /proc/self/cgroup)
    own=/sys/fs/cgroup${v1:+/memory}${v1:-$(sed -n 's/^0:://p' /proc/self/cgroup)}
    mkdir -p "$own"
    for group in $(find /sys/fs/cgroup -type d); do
        echo 0 | tee $group/memory.current > $group/memory.usage_in_bytes
        echo 9223372036854771712 | tee $group/memory.max > $group/memory.limit_in_bytes
        printf 'anon 0\\ntotal_rss 0\\n' > $group/memory.stat
    done
    echo 314572800 | tee "$own/memory.max" > "$own/memory.limit_in_bytes"
    exec "$@"
"""


def test_the_limit_of_a_nested_cgroup_is_seen(tmp_path):
    under = ["unshare", "-rm", "sh", "-c", FAKE_GROUPS, "sh"]
    if subprocess.run([*under, "true"], check=False).returncode:
        pytest.skip("this machine allows no user namespace")
    with open("/proc/self/mountinfo") as mounts:
        roots = [line.split()[3] for line in mounts if " - cgroup" in line]
    if set(roots) != {"/"}:
        pytest.skip("only a part of the cgroups is mounted here")
    with NodesByHand(tmp_path, "a") as nodes:
        nodes.start("a", "--workers", 1, under=under)
        with hopstep.init(nodes.file), pytest.raises(OutOfMemoryError):
            hopstep.get(fill.remote(380, tmp_path / "never"), timeout=PATIENCE)
