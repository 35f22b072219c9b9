"""A node that is asked to stop fails no task and reruns none."""

import os
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

import hopstep
from support import (
    HOPSTEP,
    PATIENCE,
    environment,
    eventually,
    is_running,
    run_hopstep,
    stop_in,
    suspend,
)
from support.by_hand import NodesByHand
from traces import until


def note(log, word):
    with open(log, "a") as file:
        file.write(f"{word}\n")


@hopstep.remote(max_retries=0)
def gated(folder, name):
    note(folder / name, "began")
    while not (folder / "gate").exists():
        time.sleep(0.01)
    return hopstep.current().node


@hopstep.remote(max_retries=0)
def where():
    return hopstep.current().node


@hopstep.remote(max_retries=0)
def gated_parent(folder):
    hopstep.get(gated.options(node="n0").remote(folder, "child"))
    return hopstep.get(where.remote())


def begin_drain(cluster, name):
    command = subprocess.Popen([*HOPSTEP, "drain", name], env=environment(cluster), stdout=-1)
    assert b"takes no more work" in command.stdout.readline()
    return command


def test_running_tasks_finish_and_the_others_go_elsewhere(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, node="n2")
    running = gated.options(node="n2").remote(tmp_path, "running")
    parent = gated_parent.options(node="n2").remote(tmp_path)
    eventually(lambda: (tmp_path / "running").exists() and (tmp_path / "child").exists())
    with begin_drain(cluster, "n2") as command:
        eventually(lambda: hopstep.get(where.options(node="n2").remote()) != "n2")
        assert "draining" in run_hopstep("status", cluster=cluster).stdout
        with pytest.raises(subprocess.TimeoutExpired):
            command.wait(3)
        (tmp_path / "gate").touch()
        assert command.wait(PATIENCE) == 0
    assert hopstep.get(running) == "n2" != hopstep.get(parent)
    assert cluster.status()["n2"].state == "lost"
    eventually(lambda: not cluster.processes("n2"))


def test_sigterm_drains_and_a_second_one_does_not_wait(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, node="n0")
    kept = gated.options(node="n1").remote(tmp_path, "kept")
    cut = gated.options(node="n2", max_retries=1).remote(tmp_path, "cut")
    eventually(lambda: (tmp_path / "kept").exists() and (tmp_path / "cut").exists())
    for name in ("n1", "n2"):
        os.kill(cluster.pid(name), signal.SIGTERM)
    eventually(lambda: run_hopstep("status", cluster=cluster).stdout.count("draining") == 2)
    os.kill(cluster.pid("n2"), signal.SIGTERM)
    cluster.wait_for_state("n2", "lost")
    (tmp_path / "gate").touch()
    assert hopstep.get([kept, cut], timeout=PATIENCE) == ["n1", "n0"]
    eventually(lambda: not is_running(cluster.pid("n1")))


def test_the_only_node_still_runs_its_tasks_children(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    parent = gated_parent.remote(tmp_path)
    eventually((tmp_path / "child").exists)
    with begin_drain(cluster, "n0") as command:
        (tmp_path / "gate").touch()
        assert hopstep.get(parent, timeout=PATIENCE) == "n0"
        assert command.wait(PATIENCE) == 0


def test_the_only_voter_hands_on_the_store(make_cluster):
    cluster = make_cluster(nodes=2, node="n1")
    job = hopstep.submit(where.options(node="n0"))
    assert job.result(PATIENCE) == "n0"
    run_hopstep("drain", "n0", cluster=cluster)
    assert hopstep.job(job.id).result(PATIENCE) == "n0"
    assert hopstep.submit(where).result(PATIENCE) == "n1"


@pytest.mark.debugger
def test_a_paused_task_is_waited_for(make_cluster):
    from hopstep.debug import Session

    cluster = make_cluster(nodes=3, node="n2")
    with Session() as s:
        ref, stop = stop_in(s, "where", where.options(node="n2"))
        with begin_drain(cluster, "n2") as command:
            eventually(s.events)
            time.sleep(3)
            assert [(each.kind, each.node) for each in s.events()] == [("machine_draining", "n2")]
            assert (stop.eval("1 + 1"), command.poll()) == ("2", None)
            stop.resume()
            assert command.wait(PATIENCE) == 0
        assert hopstep.get(ref) == "n2"


def test_an_unknown_node_is_an_error(cluster):
    done = run_hopstep("drain", "n99", cluster=cluster, check=False)
    assert done.returncode == 1 and 'no node named "n99"' in done.stderr


@hopstep.remote(max_retries=0, scheduling_strategy="SPREAD")
def tree(log, name, depth):
    note(log, name)
    time.sleep(0.005)
    if depth == 0:
        return 1
    children = [tree.remote(log, f"{name}.{index}", depth - 1) for index in range(3)]
    # One child's ref is returned unread, so that its owner changes.
    return children[0] if depth == 1 else sum(hopstep.get(hopstep.get(children)))


def test_restarting_every_node_under_load_reruns_nothing(make_cluster, tmp_path):
    cluster, log, done = make_cluster(nodes=4, node="n0"), tmp_path / "log", Event()

    def traffic(client):
        count = 0
        while not done.is_set():
            count += 1
            call = (log, f"{client}-{count}", 2)
            if client % 2:
                assert hopstep.submit(tree, *call).result(PATIENCE) == 3
            else:
                assert hopstep.get(tree.remote(*call), timeout=PATIENCE) == 3
        return count

    with ThreadPoolExecutor(4) as pool:
        counts = pool.map(traffic, range(4))
        try:
            for name in cluster.names:
                run_hopstep("drain", name, cluster=cluster)
                cluster.up()
        finally:
            done.set()
        jobs = sum(counts)
    eventually(lambda: len(log.read_text().split()) >= 13 * jobs)
    runs = Counter(log.read_text().split())
    assert (len(runs), set(runs.values())) == (13 * jobs, {1})


def outlasts_its_tasks(cluster, name):
    """Ends once a draining node has left, or has stayed well past the end of its last task."""
    log, pid = cluster.data_dir(name) / "node.log", cluster.pid(name)
    eventually(lambda: "it stays for values" in log.read_text() or not is_running(pid))


@hopstep.remote(max_retries=0, node="n2")
def read_later(folder, box):
    hopstep.get(gated.options(node="n2").remote(folder, "reader"))
    note(folder / "read", hopstep.get(box[0]))


@hopstep.remote(node="n2")
def launch_reader(folder, box):
    read_later.remote(folder, box)


@hopstep.remote(node="n1")
def lend(folder):
    hopstep.get(launch_reader.remote(folder, [hopstep.put("table")]))


def test_a_value_that_a_task_elsewhere_holds_is_waited_for(make_cluster, tmp_path):
    cluster = make_cluster(nodes=3, node="n0")
    hopstep.get(lend.remote(tmp_path))
    with begin_drain(cluster, "n1") as command:
        outlasts_its_tasks(cluster, "n1")
        (tmp_path / "gate").touch()
        assert command.wait(PATIENCE) == 0
    eventually(
        lambda: (tmp_path / "read").exists() and (tmp_path / "read").read_text() == "table\n"
    )


SUSPENDED_CLIENT = """
    import os, sys, time, hopstep
    @hopstep.remote(max_retries=0, node="n1")
    def table(folder):
        open(f"{folder}/began", "w").close()
        while not os.path.exists(f"{folder}/gate"):
            time.sleep(0.01)
        return bytes(30_000_000)
    hopstep.init(node="n0")
    print(len(hopstep.get(table.remote(sys.argv[1]))))
"""


def test_a_result_on_its_way_is_waited_for(make_cluster, write_script, tmp_path):
    cluster = make_cluster(nodes=2, connect=False)
    words = [sys.executable, write_script(SUSPENDED_CLIENT), tmp_path]
    with subprocess.Popen(words, env=environment(cluster), stdout=-1, text=True) as client:
        eventually((tmp_path / "began").exists)
        with begin_drain(cluster, "n1") as command:
            suspend(client)
            try:
                (tmp_path / "gate").touch()
                outlasts_its_tasks(cluster, "n1")
            finally:
                client.send_signal(signal.SIGCONT)
            assert command.wait(PATIENCE) == 0
        assert client.communicate(timeout=PATIENCE)[0] == "30000000\n"


def test_a_lost_node_is_not_said_to_have_drained(make_cluster):
    cluster = make_cluster(nodes=3, node="n0")
    run_hopstep("drain", "n1", cluster=cluster)
    assert "has left" in run_hopstep("drain", "n1", cluster=cluster).stdout
    cluster.up()
    cluster.kill("n2")
    cluster.wait_for_state("n2", "lost")
    done = run_hopstep("drain", "n2", cluster=cluster, check=False)
    assert done.returncode == 1 and "n2 is lost" in done.stderr


@hopstep.remote
def report(folder, box):
    note(folder / "report", "began")
    return hopstep.get(box[0])


def test_the_only_node_gets_the_clients_task_that_its_own_waits_for(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1)
    unsent = hopstep.remote(lambda node: node.upper()).remote(gated.remote(tmp_path, "load"))
    whole = report.remote(tmp_path, [unsent])
    eventually((tmp_path / "report").exists)
    with begin_drain(cluster, "n0") as command:
        try:
            eventually(lambda: "draining" in run_hopstep("status", cluster=cluster).stdout)
            (tmp_path / "gate").touch()
            assert hopstep.get(whole, timeout=PATIENCE) == "N0"
            assert command.wait(PATIENCE) == 0
        finally:
            command.kill()


@hopstep.remote(num_cpus=0, max_retries=0)
def read_table(box, folder, name):
    hopstep.get(box[0])
    note(folder / name, "began")
    while not (folder / f"{name} may end").exists():
        time.sleep(0.01)
    return hopstep.get(box[0])


@hopstep.remote(node="n1", max_retries=0)
def lend_table(box, folder):
    return hopstep.get(read_table.options(node="n2").remote(box, folder, "first"))


def test_tasks_that_overlap_do_not_keep_a_node_for_their_clients_ref(make_cluster, tmp_path):
    cluster, box = make_cluster(nodes=3, node="n0"), [hopstep.put("rates")]
    first = lend_table.remote(box, tmp_path)
    eventually((tmp_path / "first").exists)
    with begin_drain(cluster, "n1") as command:
        try:
            # Once n2 has the news, a task that names n1 runs elsewhere.
            ask = hopstep.remote(node="n2")(lambda: hopstep.get(where.options(node="n1").remote()))
            eventually(lambda: hopstep.get(ask.remote()) != "n1")
            second = read_table.options(node="n2").remote(box, tmp_path, "second")
            eventually((tmp_path / "second").exists)
            (tmp_path / "first may end").touch()
            assert command.wait(PATIENCE) == 0
        finally:
            command.kill()
    (tmp_path / "second may end").touch()
    assert hopstep.get([first, second], timeout=PATIENCE) == ["rates"] * 2


@pytest.mark.parametrize("caller", [None, "n0"])
def test_nor_do_they_for_the_refs_inside_its_value(make_cluster, tmp_path, caller):
    @hopstep.remote(node="n2", num_cpus=0, max_retries=0)
    def price(box, turn):
        """It ends only once a later one holds the table."""
        shard = hopstep.get(hopstep.get(box[0])["eu"])[0]
        note(tmp_path / str(turn), "began")
        until(lambda: (tmp_path / str(turn + 1)).exists() or (tmp_path / "over").exists())
        return hopstep.get(shard)

    def launch(node, turn):
        relay = hopstep.remote(node=node)(lambda box: hopstep.get(price.remote(box, turn)))
        refs.append(relay.remote(box) if node else price.remote(box, turn))
        eventually((tmp_path / str(turn)).exists, PATIENCE)

    def has_drained():
        launch(caller, len(refs))
        return command.poll() is not None

    cluster, refs = make_cluster(nodes=3, node="n0"), []
    box = [hopstep.put({"eu": hopstep.put([hopstep.put("rates")])})]
    launch("n1", 0)
    with begin_drain(cluster, "n1") as command:
        try:
            eventually(has_drained, PATIENCE)
        finally:
            (tmp_path / "over").touch()
            command.kill()
    assert command.returncode == 0
    assert hopstep.get(refs, timeout=PATIENCE) == ["rates"] * len(refs)


def test_a_draining_node_sends_its_last_result_before_it_leaves(make_cluster, tmp_path):
    cluster = make_cluster(2, 1, node="n0")
    running = gated.options(node="n1").remote(tmp_path, "running")
    eventually((tmp_path / "running").exists)
    with begin_drain(cluster, "n1"):
        # By then only the task keeps it.
        time.sleep(3)
        # So that one turn finds both the result, and that a look at the drain is due.
        os.kill(cluster.pid("n1"), signal.SIGSTOP)
        (tmp_path / "gate").touch()
        time.sleep(0.3)
        os.kill(cluster.pid("n1"), signal.SIGCONT)
        assert hopstep.get(running, timeout=PATIENCE) == "n1"


def test_sigterm_with_no_leader_drains_once_there_is_one(tmp_path):
    with NodesByHand(tmp_path, "n0", "n1") as nodes:
        nodes.start("n0", "--workers", 1)
        nodes.start("n1", "--workers", 2, "--drain-for=5min")
        with hopstep.init(nodes.file, node="n1"):
            running = gated.options(node="n1").remote(tmp_path, "running")
            eventually((tmp_path / "running").exists)
            nodes.signal("n0", signal.SIGKILL)
            nodes.running["n0"].wait()
            nodes.running["n1"].terminate()
            time.sleep(6)  # Longer than an operator's order waits for a leader.
            nodes.start("n0", "--workers", 1)
            eventually(lambda: any(row["draining"] for row in nodes.rows()), PATIENCE)
            (tmp_path / "gate").touch()
            assert hopstep.get(running, timeout=PATIENCE) == "n1"
