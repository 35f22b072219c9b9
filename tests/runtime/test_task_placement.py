"""A node that cannot run a task costs it time, while another can."""

import os
import signal
import subprocess
import time
import zlib

import psutil
import pytest
from runtime_tasks import announce, block_until

import hopstep
from hopstep.exceptions import RefusedError, WorkerCrashedError
from support import HOPSTEP, PATIENCE, environment, eventually
from support.by_hand import NodesByHand

spread = hopstep.remote(scheduling_strategy="SPREAD", max_retries=0)


@spread
def where(*_):
    time.sleep(0.02)
    return hopstep.current().node


@hopstep.remote
def where_after(started, gate):
    announce(started, hopstep.current().node)
    block_until(gate)
    return hopstep.current().node


@pytest.fixture
def nodes(tmp_path):
    with NodesByHand(tmp_path / "cluster", "good", "bad", "third") as nodes:
        yield nodes
        hopstep.shutdown()


def test_a_node_that_starts_no_worker_costs_no_retry(nodes, tmp_path):
    (site := tmp_path / "site").mkdir()
    nodes.start("good", "--workers", 2)
    nodes.start("bad", "--workers", 2, PYTHONPATH=str(site))
    (site / "sitecustomize.py").write_text("import os; os._exit(1)")
    for server in psutil.Process(nodes.running["bad"].pid).children():
        server.kill()
    hopstep.init(nodes.file)
    assert hopstep.get([where.remote() for _ in range(40)], timeout=60) == ["good"] * 40
    with pytest.raises(WorkerCrashedError, match="on bad died"):
        hopstep.get(where.options(node="bad").remote(), timeout=PATIENCE)


def test_a_retry_avoids_the_node_that_failed_it(cluster):
    @hopstep.remote(max_retries=3)
    def crashes_unless_on_n2():
        if hopstep.current().node != "n2":
            os.kill(os.getpid(), signal.SIGKILL)
        return "n2"

    assert hopstep.get([crashes_unless_on_n2.remote() for _ in range(24)]) == ["n2"] * 24


def test_a_reservation_goes_to_a_node_that_is_large_enough(nodes):
    nodes.start("good", "--workers", 1, "--memory", "8GiB")
    nodes.start("bad", "--workers", 2, "--memory", "512MiB")
    hopstep.init(nodes.file)
    large = where.options(memory=2 << 30)
    assert hopstep.get([large.remote() for _ in range(40)], timeout=60) == ["good"] * 40
    with pytest.raises(RefusedError, match="asks for memory="):
        hopstep.get(where.options(memory=9 << 30).remote(), timeout=PATIENCE)


@pytest.mark.parametrize("way", ["argument", "get", "closure"])
def test_a_node_with_no_room_leaves_a_large_input_to_another(nodes, way):
    nodes.start("good", "--workers", 1)
    nodes.start("bad", "--workers", 2, "--memory", "256MiB", disk="64m")
    hopstep.init(nodes.file, node="good")
    table = b"x" * (150 << 20)
    ref = hopstep.put(table)
    function, arguments = {
        "argument": (spread(lambda value: len(value)), [ref]),
        "get": (spread(lambda box: len(hopstep.get(box[0]))).options(max_retries=1), [[ref]]),
        "closure": (spread(lambda: len(table)), []),
    }[way]
    assert (
        hopstep.get([function.remote(*arguments) for _ in range(6)], timeout=60) == [len(table)] * 6
    )
    with pytest.raises(hopstep.exceptions.HopstepError, match="bad has no room"):
        hopstep.get(function.options(node="bad").remote(*arguments), timeout=PATIENCE)


def test_an_argument_too_large_for_a_nodes_disk_harms_no_other_task(nodes, tmp_path):
    nodes.start("bad", "--workers", 2, "--memory", "256MiB", disk="16m")
    hopstep.init(nodes.file)
    bystander = where_after.options(max_retries=0).remote(tmp_path / "started", tmp_path / "gate")
    eventually((tmp_path / "started").exists)
    table, checksum = os.urandom(150 << 20), spread(lambda value: zlib.crc32(value))
    with pytest.raises(RefusedError, match="bad has no room for arguments of 150 MiB"):
        hopstep.get(checksum.remote(table), timeout=PATIENCE)
    nodes.start("good", "--workers", 1)
    eventually(lambda: "good" in hopstep.nodes())
    assert hopstep.get([checksum.remote(table) for _ in range(3)]) == [zlib.crc32(table)] * 3
    (tmp_path / "gate").touch()
    assert hopstep.get(bystander, timeout=PATIENCE) == "bad"


def test_a_wide_task_waits_for_its_only_node_to_return(nodes, tmp_path):
    for name, slots in ("good", 1), ("third", 1), ("bad", 4):
        nodes.start(name, "--workers", slots)
    eventually(lambda: sum(row["voter"] for row in nodes.rows()) == 3)
    hopstep.init(nodes.file, node="good")
    ref = where_after.options(num_cpus=4).remote(tmp_path / "started", tmp_path / "gate")
    eventually((tmp_path / "started").exists)
    nodes.signal("bad", signal.SIGKILL)
    eventually(lambda: "bad" not in hopstep.nodes())
    assert hopstep.wait([ref], timeout=4) == ([], [ref])
    (tmp_path / "gate").touch()
    nodes.start("bad", "--workers", 4)
    assert hopstep.get(ref, timeout=PATIENCE) == "bad"


LARGE = {"slots": {"num_cpus": 4}, "memory": {"memory": 2 << 30}}


def start(nodes, *names):
    for name in names:
        slots, memory = (4, "8GiB") if name == "bad" else (1, "512MiB")
        nodes.start(name, "--workers", slots, "--memory", memory, "--drain-for=1s")


def start_all(nodes):
    start(nodes, "good", "third", "bad")
    eventually(lambda: sum(row["voter"] for row in nodes.rows()) == 3, PATIENCE)
    hopstep.init(nodes.file, node="good")


def test_a_new_clients_reservation_waits_for_the_only_large_node(nodes):
    start_all(nodes)
    nodes.signal("bad", signal.SIGKILL)
    eventually(lambda: "bad" not in hopstep.nodes(), PATIENCE)
    hopstep.shutdown()
    hopstep.init(nodes.file, node="good")
    ref = where.options(**LARGE["memory"]).remote()
    assert hopstep.wait([ref], timeout=3) == ([], [ref])
    start(nodes, "bad")
    assert hopstep.get(ref, timeout=PATIENCE) == "bad"


@pytest.mark.parametrize("need", LARGE)
def test_a_saved_job_waits_for_its_only_node_through_a_gentle_restart(nodes, tmp_path, need):
    start_all(nodes)
    function = where_after.options(**LARGE[need])
    job = hopstep.submit(function, tmp_path / "started", tmp_path / "gate")
    eventually((tmp_path / "started").exists, PATIENCE)
    # The job's next owner has never seen the large node.
    for name in "bad", "third", "good":
        nodes.running[name].terminate()
        nodes.running[name].wait(PATIENCE)
        if name != "bad":
            start(nodes, name)
    (tmp_path / "gate").touch()
    with pytest.raises(TimeoutError):
        job.result(5)
    start(nodes, "bad")
    assert job.result(PATIENCE) == "bad"


@hopstep.remote(node="good")
def through_a_parent(function):
    return hopstep.get(function.remote())


@pytest.mark.parametrize(("need", "is_nested"), [("slots", False), ("memory", True)])
def test_the_only_large_node_drains_while_its_tasks_keep_coming(nodes, need, is_nested):
    start_all(nodes)
    large = hopstep.remote(**LARGE[need], max_retries=0)(lambda: time.sleep(0.3) or "done")
    launch = (lambda: through_a_parent.remote(large)) if is_nested else large.remote
    refs = [launch(), launch()]
    hopstep.wait(refs)
    with subprocess.Popen([*HOPSTEP, "drain", "bad"], env=environment(nodes)) as drain:

        def has_left():
            if len(hopstep.wait(refs, num_returns=len(refs), timeout=0.05)[1]) < 3:
                refs.append(launch())
            return drain.poll() is not None

        try:
            eventually(has_left, 20)
        finally:
            drain.kill()
    assert drain.returncode == 0
    nodes.running["bad"].wait(PATIENCE)
    start(nodes, "bad")
    assert set(hopstep.get(refs, timeout=PATIENCE)) == {"done"}


def test_a_draining_node_runs_what_its_own_task_waits_for(nodes, tmp_path):
    @hopstep.remote(node="bad", max_retries=0)
    def top():
        announce(tmp_path / "started", "")
        block_until(tmp_path / "gate")
        return hopstep.get(through_a_parent.remote(where.options(num_cpus=4)))

    start_all(nodes)
    ref = top.remote()
    eventually((tmp_path / "started").exists, PATIENCE)
    command = [*HOPSTEP, "drain", "bad"]
    with subprocess.Popen(command, env=environment(nodes), stdout=subprocess.PIPE) as drain:
        try:
            assert b"takes no more work" in drain.stdout.readline()
            (tmp_path / "gate").touch()
            assert hopstep.get(ref, timeout=PATIENCE) == "bad"
            assert drain.wait(PATIENCE) == 0
        finally:
            drain.kill()


def test_a_pin_lapses_with_no_majority_to_evict_its_node(make_cluster, tmp_path):
    cluster = make_cluster(2, 1, node="n1")
    ref = where_after.options(node="n0").remote(tmp_path / "started", tmp_path / "gate")
    eventually((tmp_path / "started").exists)
    cluster.kill("n0")
    (tmp_path / "gate").touch()
    assert hopstep.get(ref, timeout=45) == "n1"


def test_a_pin_lapses_on_a_node_that_the_client_has_never_spoken_to(make_cluster, tmp_path):
    @hopstep.remote
    def by_way_of(first, *rest):
        if rest:
            return hopstep.get(by_way_of.options(node=first).remote(*rest))
        last = where_after.options(node=first)
        return hopstep.get(last.remote(tmp_path / "started", tmp_path / "gate"))

    cluster = make_cluster(5, 1, node="n4")
    ref = by_way_of.options(node="n4").remote("n3", "n0")
    eventually((tmp_path / "started").exists)
    for name in "n1", "n2", "n0":
        cluster.kill(name)
    (tmp_path / "gate").touch()
    assert hopstep.get(ref, timeout=90) in ("n3", "n4")


def test_a_task_that_was_sent_to_a_dead_node_needs_no_retry(make_cluster):
    cluster = make_cluster(3, 1, node="n0")
    assert hopstep.get(where.options(node="n2").remote()) == "n2"
    cluster.kill("n2")
    assert hopstep.get(where.options(node="n2").remote(), timeout=PATIENCE) in ("n0", "n1")


def test_a_reservation_waits_for_the_only_large_node_to_return(nodes):
    for name, memory in ("good", "512MiB"), ("third", "512MiB"), ("bad", "8GiB"):
        nodes.start(name, "--workers", 1, "--memory", memory)
    eventually(lambda: sum(row["voter"] for row in nodes.rows()) == 3)
    hopstep.init(nodes.file, node="good")
    nodes.signal("bad", signal.SIGKILL)
    eventually(lambda: "bad" not in hopstep.nodes())
    ref = where.options(memory=2 << 30).remote()
    assert hopstep.wait([ref], timeout=3) == ([], [ref])
    nodes.start("bad", "--workers", 1, "--memory", "8GiB")
    assert hopstep.get(ref, timeout=PATIENCE) == "bad"
