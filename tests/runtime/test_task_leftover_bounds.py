"""What tasks leave on a node is soon gone, or within its `--memory`."""

import subprocess
import threading
import time

import psutil

import hopstep
from support import PATIENCE, eventually, is_running
from traces import note, until

MIB = 1 << 20


def private_mib(pid):
    try:
        memory = psutil.Process(pid).memory_info()
    except psutil.NoSuchProcess:
        return 0
    return (memory.rss - memory.shared) // MIB


def test_small_values_of_over_twice_the_limit_keep_the_node_within_it(make_cluster, tmp_path):
    @hopstep.remote(max_retries=0)
    def split():
        refs = []
        for number in range(2400):
            refs.append(hopstep.put(bytes([number % 256]) * (250 << 10)))
            time.sleep(0.0005)
        hopstep.get(refs[-1])
        note(tmp_path / "put")
        until((tmp_path / "go").exists)
        return hopstep.get(refs[1])[0]

    node = make_cluster(1, 1, memory="256MiB").pid("n0")
    ref = split.remote()
    eventually(lambda: (tmp_path / "put").exists() or hopstep.wait([ref], timeout=0)[0], PATIENCE)
    assert until(lambda: private_mib(node) <= 256, 2)
    note(tmp_path / "go")
    assert hopstep.get(ref, timeout=PATIENCE) == 1


def test_leftover_threads_give_their_memory_up_soon(make_cluster):
    @hopstep.remote
    def export():
        data = b"x" * (100 * MIB)
        threading.Thread(target=lambda: time.sleep(60) or len(data)).start()

    cluster = make_cluster(1, 1, memory="256MiB")
    hopstep.wait([export.remote() for _ in range(8)], num_returns=8, timeout=PATIENCE)
    assert until(lambda: sum(map(private_mib, cluster.processes("n0"))) < 512, 3)


def test_a_tasks_orphans_are_reaped_soon(make_cluster):
    @hopstep.remote
    def notify(line):
        subprocess.run(line, shell=True, check=True)

    node = psutil.Process(make_cluster(1, 1).pid("n0"))
    hopstep.get([notify.remote("sleep 0.01 &") for _ in range(100)], timeout=PATIENCE)

    def has_few_zombies():
        hopstep.get(notify.remote("true"), timeout=PATIENCE)
        return sum(not is_running(child.pid) for child in node.children(recursive=True)) < 10

    time.sleep(1)
    assert until(has_few_zombies, 2)
