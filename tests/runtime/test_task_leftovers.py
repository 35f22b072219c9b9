"""What a task leaves behind, or never gets to, holds nothing for good and harms no other."""

import json
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil
import pytest

import hopstep
from hopstep.exceptions import OutOfMemoryError, TaskCancelledError, TaskTimeoutError
from support import HOPSTEP, PATIENCE, environment, eventually, run_hopstep, run_script, suspend
from support.by_hand import NodesByHand


@hopstep.remote
def gated(gate):
    gate.with_suffix(".began").touch()
    while not gate.exists():
        time.sleep(0.01)
    gate.with_suffix(".ended").touch()
    return hopstep.current().attempt


@hopstep.remote
def launch_and_end(gate, generations):
    """Each generation is on the next node, and ends at once."""
    node = f"n{generations % 3}"
    if generations:
        launch_and_end.options(node=node).remote(gate, generations - 1)
    else:
        gated.options(node=node).remote(gate)


@hopstep.remote
def order(gate, generations):
    hopstep.get(launch_and_end.remote(gate, generations))
    gate.with_suffix(".returned").touch()
    time.sleep(3600)


def cancel_order(gate, generations, **keywords):
    ref = order.remote(gate, generations)
    eventually(lambda: len(list(gate.parent.glob(f"{gate.name}.*"))) == 2, PATIENCE)
    hopstep.cancel(ref, **keywords)
    with pytest.raises(TaskCancelledError):
        hopstep.get(ref)


@hopstep.remote
def customer(folder, generations, **keywords):
    """Its other order is no part of the cancel."""
    hopstep.get(launch_and_end.remote(folder / "other", generations))
    eventually((folder / "other.began").exists, PATIENCE)
    cancel_order(folder / "gate", generations, **keywords)


def count_running(cluster):
    nodes = json.loads(run_hopstep("top", "--json", cluster=cluster).stdout)["nodes"]
    return sum(node["running"] for node in nodes)


@pytest.mark.parametrize("generations", [0, 4])
def test_cancel_ends_a_descendant_whose_parent_has_returned(make_cluster, tmp_path, generations):
    cluster = make_cluster(3, 5)
    cancel_order(tmp_path / "gate", generations)
    eventually(lambda: count_running(cluster) == 0, PATIENCE)


@pytest.mark.parametrize(("generations", "force"), [(0, False), (4, True)])
def test_a_tasks_cancel_does_too_and_ends_no_other(make_cluster, tmp_path, generations, force):
    cluster = make_cluster(3, 5)
    hopstep.get(customer.remote(tmp_path, generations, force=force), timeout=PATIENCE)
    eventually(lambda: count_running(cluster) == 1, PATIENCE)
    (tmp_path / "other").touch()
    eventually((tmp_path / "other.ended").exists, PATIENCE)


@pytest.mark.parametrize("way", [["n3", "n1"], ["n3", "n3", "n0"], ["n1", "n3", "n2"]])
def test_a_cancel_reaches_below_a_node_that_has_left(make_cluster, tmp_path, way):
    @hopstep.remote
    def pass_on(way):
        if way:
            pass_on.options(node=way[0]).remote(way[1:])
        else:
            gated.options(node="n0").remote(tmp_path / "gate")

    @hopstep.remote(node="n0")
    def order():
        hopstep.get(pass_on.remote(way))
        time.sleep(3600)

    cluster = make_cluster(4, 3, node="n0")
    ref = order.remote()
    eventually((tmp_path / "gate.began").exists, PATIENCE)
    run_hopstep("drain", "n3", cluster=cluster)
    eventually(lambda: count_running(cluster) == 2, PATIENCE)
    hopstep.cancel(ref)
    eventually(lambda: count_running(cluster) == 0, PATIENCE)


@pytest.mark.parametrize("recursive", [True, False])
def test_a_jobs_cancel_is_not_lost_with_its_node(make_cluster, tmp_path, recursive):
    cluster, gate = make_cluster(4, 3, node="n0"), tmp_path / "gate"
    mid = hopstep.remote(node="n1")(lambda: gated.options(node="n2").remote(gate))
    ref = hopstep.remote(node="n3")(lambda: hopstep.get(hopstep.get(mid.remote()))).remote()
    eventually((tmp_path / "gate.began").exists, PATIENCE)
    eventually(lambda: count_running(cluster) == 1, PATIENCE)
    cluster.freeze("n3")
    hopstep.cancel(ref, recursive=recursive)
    with pytest.raises(TaskCancelledError):
        hopstep.get(ref, timeout=PATIENCE)
    if recursive:
        eventually(lambda: count_running(cluster) == 0, PATIENCE)
    else:
        time.sleep(1)  # Nothing tells that it was spared, but it would have ended by now.
        gate.touch()
        eventually((tmp_path / "gate.ended").exists, PATIENCE)


def test_shutdown_ends_tasks_whose_parents_have_returned_and_no_saved_job(make_cluster, tmp_path):
    cluster = make_cluster(3, 8)
    hopstep.get(
        [launch_and_end.remote(tmp_path / "child", 0), launch_and_end.remote(tmp_path / "deep", 4)]
    )
    returned = hopstep.get(hopstep.remote(lambda: gated.remote(tmp_path / "returned")).remote())
    live = order.remote(tmp_path / "below_live", 2)
    job = hopstep.submit(
        lambda: launch_and_end.remote(tmp_path / "saved", 1) and gated.remote(tmp_path / "result")
    )
    eventually(lambda: len(list(tmp_path.glob("*.began"))) == 6, PATIENCE)
    assert not hopstep.wait([returned, live], timeout=0)[0]
    hopstep.shutdown()
    eventually(lambda: count_running(cluster) == 2, PATIENCE)
    (tmp_path / "saved").touch()
    eventually((tmp_path / "saved.ended").exists, PATIENCE)
    (tmp_path / "result").touch()
    hopstep.init(cluster.file)
    assert hopstep.get(hopstep.job(job.id).result(timeout=PATIENCE)) == 1


def test_a_cancel_that_is_not_recursive_leaves_such_a_descendant(make_cluster, tmp_path):
    cluster = make_cluster(3, 5)
    cancel_order(tmp_path / "gate", 1, recursive=False)
    eventually(lambda: count_running(cluster) <= 1, PATIENCE)
    (tmp_path / "gate").touch()
    eventually((tmp_path / "gate.ended").exists, PATIENCE)


class Hangs:
    def __reduce__(self):
        return time.sleep, (3600,)


def test_a_timeout_ends_a_task_whose_argument_never_loads(cluster):
    ref = hopstep.remote(timeout=0.1, max_retries=0)(repr).remote(Hangs())
    with pytest.raises(TaskTimeoutError, match="loaded"):
        hopstep.get(ref, timeout=PATIENCE)


def test_a_timeout_leaves_out_the_import_that_an_argument_needs(make_cluster, write_script):
    source = """
        import os, time
        if os.environ.get("IS_WORKER"):
            time.sleep(18)
        class Model:
            pass
    """
    write_script(source, "heavy.py")
    write_script("def hang():\n    __import__('time').sleep(3600)", "light.py")
    script = write_script("""
        import hopstep, heavy, light
        class Hangs:
            def __reduce__(self):
                return light.hang, ()
        hopstep.init(runtime_env={"env_vars": {"IS_WORKER": "1"}})
        name = hopstep.remote(timeout=1, max_retries=0)(lambda model: type(model).__name__)
        for ref in [name.remote(heavy.Model()), name.remote(Hangs())]:
            try:
                print(hopstep.get(ref))
            except hopstep.exceptions.TaskTimeoutError:
                print("timed out")
    """)
    assert run_script(script, cluster=make_cluster(1, connect=False)).stdout == "Model\ntimed out\n"


def test_an_argument_that_fits_in_memory_needs_no_disk(tmp_path):
    with NodesByHand(tmp_path, "a") as nodes:
        nodes.start("a", "--workers=2", "--memory=16GiB", disk="64m")
        with hopstep.init(nodes.file):
            bystander = gated.remote(tmp_path / "gate")
            eventually((tmp_path / "gate.began").exists)
            assert hopstep.get(hopstep.remote(len).remote(bytes(300 << 20))) == 300 << 20
            (tmp_path / "gate").touch()
            assert hopstep.get(bystander) == 1


@pytest.mark.parametrize("wrap", [bytes, hopstep.put])
def test_a_result_too_large_for_its_callers_node_harms_no_other_task(tmp_path, wrap):
    @hopstep.remote(node="b", max_retries=0)
    def make(size):
        return hopstep.put(b"small"), wrap(b"x" * size)

    @hopstep.remote(node="a")
    def parent():
        bystander = gated.options(node="b", max_retries=0).remote(tmp_path / "gate")
        eventually((tmp_path / "gate.began").exists, PATIENCE)
        with pytest.raises(OutOfMemoryError, match="a has no room for the result"):
            hopstep.get(make.remote(300 << 20))
        (tmp_path / "gate").touch()
        small, large = hopstep.get(make.remote(6 << 20))
        large = large if wrap is bytes else hopstep.get(large)
        return hopstep.get(bystander), hopstep.get(small), large == b"x" * (6 << 20)

    with NodesByHand(tmp_path, "a", "b") as nodes:
        nodes.start("a", "--workers=1", "--memory=256MiB", disk="16m")
        nodes.start("b", "--workers=2")
        with hopstep.init(nodes.file):
            assert hopstep.get(parent.remote(), timeout=60) == (1, b"small", True)


def test_a_returned_refs_value_waits_for_room_and_harms_no_other_task(tmp_path):
    @hopstep.remote(node="a")
    def hog():
        ballast = b"x" * (420 << 20)
        eventually((tmp_path / "free").exists, 4 * PATIENCE)
        return len(ballast)

    @hopstep.remote(node="b")
    def table():
        eventually((tmp_path / "returned").exists, 2 * PATIENCE)
        with (tmp_path / "runs").open("a") as runs:
            runs.write("once")
        return b"x" * (100 << 20)

    @hopstep.remote(node="a", max_retries=0)
    def parent():
        bystander = gated.options(node="b", max_retries=0).remote(tmp_path / "gate")
        ref = hopstep.get(hopstep.remote(node="b")(lambda: table.remote()).remote())
        (tmp_path / "returned").touch()
        hopstep.wait([ref])
        (tmp_path / "gate").touch()
        return hopstep.get(bystander), len(hopstep.get(ref))

    def used():
        rows = json.loads(run_hopstep("top", "--json", cluster=nodes).stdout)["nodes"]
        return max(row["memory_used"] or 0 for row in rows)

    with NodesByHand(tmp_path, "a", "b") as nodes:
        nodes.start("a", "--workers=2", "--memory=600MiB", disk="16m")
        nodes.start("b", "--workers=3")
        with hopstep.init(nodes.file):
            full = hog.options(max_calls=1).remote()
            eventually(lambda: used() > 420 << 20, PATIENCE)
            ref = parent.remote()
            log = Path(f"/proc/{nodes.running['a'].pid}/root{nodes.dir}/a/node.log")
            eventually(lambda: "a has no room for a value" in log.read_text(), PATIENCE)
            (tmp_path / "free").touch()
            assert hopstep.get([full, ref], timeout=60)[1] == (1, 100 << 20)
            assert (tmp_path / "runs").read_text() == "once"


def test_a_borrowed_value_with_refs_inside_and_no_room_fails_only_its_reader(tmp_path):
    @hopstep.remote(node="b")
    def parent():
        bystander = gated.options(node="a", max_retries=0).remote(tmp_path / "gate")
        eventually((tmp_path / "gate.began").exists, PATIENCE)
        read = hopstep.remote(node="a", max_retries=0)(lambda box: len(hopstep.get(box[0])[1]))
        with pytest.raises(OutOfMemoryError, match="a has no room for a value"):
            hopstep.get(read.remote([hopstep.put((hopstep.put(1), b"x" * (300 << 20)))]))
        (tmp_path / "gate").touch()
        fits = read.remote([hopstep.put((hopstep.put(1), b"x" * (6 << 20)))])
        return hopstep.get([bystander, fits])

    with NodesByHand(tmp_path, "a", "b") as nodes:
        nodes.start("a", "--workers=2", "--memory=256MiB", disk="16m")
        nodes.start("b", "--workers=1")
        with hopstep.init(nodes.file):
            assert hopstep.get(parent.remote(), timeout=60) == [1, 6 << 20]


def below(cluster):
    return psutil.Process(cluster.pid("n0")).children(recursive=True)


@hopstep.remote
def export():
    data = bytearray(b"x") * (100 << 20)
    threading.Thread(target=lambda: time.sleep(50) or len(data)).start()


def test_processes_that_wait_for_their_threads_keep_to_the_memory_limit(make_cluster):
    cluster = make_cluster(nodes=1, workers=1, memory="256MiB")
    hopstep.wait([export.remote() for _ in range(8)], num_returns=8, timeout=PATIENCE)

    def count_large():
        sizes = (process.as_dict(["memory_info"])["memory_info"] for process in below(cluster))
        return sum(size is not None and size.rss > 100 << 20 for size in sizes)

    def is_within_limit():
        try:
            return count_large() <= 2
        except psutil.NoSuchProcess:
            return False

    eventually(is_within_limit)


@hopstep.remote(max_retries=0)
def put_many(count, size, pid):
    def private_mib():
        memory = psutil.Process(pid).memory_info()
        return (memory.rss - memory.shared) >> 20

    before, refs = private_mib(), []
    for number in range(count):
        refs.append(hopstep.put(number.to_bytes(4) * (size // 4)))
        hopstep.wait(refs[-1:])
    grown = private_mib() - before
    return grown, all(hopstep.get(ref) == n.to_bytes(4) * (size // 4) for n, ref in enumerate(refs))


@pytest.mark.parametrize("size", [250 << 10, 12_000])
def test_small_values_keep_a_node_within_its_memory(make_cluster, size):
    node = make_cluster(1, 1, memory="112MiB").pid("n0")
    grown, is_intact = hopstep.get(put_many.remote((140 << 20) // size, size, node))
    assert is_intact
    assert grown < 112


@hopstep.remote
def shell(line):
    subprocess.run(line, shell=True, check=True)
    return sum(child.status() == psutil.STATUS_ZOMBIE for child in psutil.Process().children())


def test_orphans_do_not_pile_up_as_zombies(make_cluster):
    make_cluster(nodes=1, workers=1)
    hopstep.get([shell.remote("sleep 0.01 &") for _ in range(60)])
    time.sleep(0.1)  # For the last to end.
    eventually(lambda: hopstep.get(shell.remote("true")) <= 8, 10)


@hopstep.remote
def hold(gate, mebibytes):
    table = bytearray(b"x") * (mebibytes << 20)
    gate.with_suffix(".began").touch()
    while not gate.exists():
        time.sleep(0.01)
    return len(table)


@hopstep.remote
def count(depth):
    return hopstep.get(count.remote(depth - 1)) + 1 if depth else 0


def test_a_small_job_waits_for_the_memory_that_another_holds(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, workers=4, memory="3GiB")
    hold.remote(tmp_path / "gate", 2890)

    def is_full():
        (node,) = json.loads(run_hopstep("top", "--json", cluster=cluster).stdout)["nodes"]
        return node["memory_used"] > 2890 << 20

    eventually(is_full, PATIENCE)
    ref = count.remote(20)
    hopstep.wait([ref], timeout=3)
    (tmp_path / "gate").touch()
    assert hopstep.get(ref, timeout=PATIENCE) == 20


def test_a_node_with_no_standard_error_runs_tasks(tmp_path):
    with NodesByHand(tmp_path, "a") as nodes:
        words = [*HOPSTEP, "node", "--name=a", "--data-dir", tmp_path / "a", "--found"]
        command = ["sh", "-c", 'exec "$@" 2>&-', "sh", *words]
        nodes.running["a"] = subprocess.Popen(
            command, env=environment(nodes), start_new_session=True
        )
        eventually(nodes.rows, PATIENCE)
        with hopstep.init(nodes.file):
            assert hopstep.get(count.remote(1), timeout=PATIENCE) == 1


@pytest.mark.debugger
def test_jobs_lists_those_of_a_suspended_script(make_cluster, write_script, tmp_path):
    cluster = make_cluster(nodes=1, connect=False)
    source = f"""
        import pathlib, time, hopstep
        @hopstep.remote
        def price():
            pathlib.Path({str(tmp_path / "began")!r}).touch()
            time.sleep(3600)
        hopstep.get(price.remote())
    """
    with subprocess.Popen(
        [sys.executable, write_script(source)], env=environment(cluster)
    ) as script:
        try:
            eventually((tmp_path / "began").exists)
            suspend(script)
            assert "price(" in run_hopstep("jobs", cluster=cluster).stdout
        finally:
            script.kill()


def test_an_idle_process_runs_its_exit_handler_when_memory_runs_short(
    make_cluster, write_script, tmp_path
):
    source = """
        import atexit, pathlib, sys, time, hopstep
        @hopstep.remote
        def add(rows):
            sys.table = b"x" * (150 << 20)
            atexit.register(lambda: time.sleep(0.3) or rows.touch())
        hopstep.get(add.remote(pathlib.Path(sys.argv[1])))
        print("added", flush=True)
        sys.stdin.read()
    """
    cluster, rows = make_cluster(1, 2, memory="700MiB"), tmp_path / "rows"
    words, pipe = [sys.executable, write_script(source), rows], subprocess.PIPE
    with subprocess.Popen(words, env=environment(cluster), stdin=pipe, stdout=pipe) as writer:
        assert writer.stdout.readline() == b"added\n"
        time.sleep(1.5)
        fill = hopstep.remote(max_retries=0)(lambda: (b"x" * (600 << 20), time.sleep(2))[1])
        hopstep.wait([fill.remote()], timeout=PATIENCE)
    eventually(rows.exists, 5)
