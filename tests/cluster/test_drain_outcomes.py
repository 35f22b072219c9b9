"""`hopstep drain` succeeds only when the node's work is done and its disk is no longer needed."""

import contextlib
import json
import os
import signal
import subprocess
import sys

import pytest

import hopstep
from hopstep.exceptions import RefusedError
from support import HOPSTEP, PATIENCE, environment, eventually, run_hopstep, suspend
from support.by_hand import NodesByHand
from support.machines import Machines, order
from traces import until


@contextlib.contextmanager
def draining(cluster, name):
    words = [*HOPSTEP, "drain", name]
    with subprocess.Popen(words, env=environment(cluster), stdout=-1, stderr=-1, text=True) as it:
        try:
            assert "takes no more work" in it.stdout.readline(), it.stderr.read()
            yield it
        finally:
            it.kill()


def stays(cluster, name, command, reason):
    log = cluster.data_dir(name) / "node.log"
    eventually(lambda: reason in log.read_text() or command.poll() is not None, PATIENCE)
    return command.poll() is None


@hopstep.remote(max_retries=0)
def gated(folder):
    (folder / "began").touch()
    until((folder / "gate").exists)


def test_the_only_voter_waits_for_a_successor_that_is_lost_meanwhile(make_cluster):
    cluster = make_cluster(nodes=2, workers=1, connect=False)
    result = order(cluster.file, "paid")
    # A file in the place of its draft keeps n1 from making a store.
    obstacle = cluster.data_dir("n1") / "control" / "store.draft"
    obstacle.parent.mkdir(exist_ok=True)
    obstacle.touch()
    with draining(cluster, "n0") as command:
        cluster.kill("n1")
        assert stays(cluster, "n0", command, "the majority needs its vote")
        obstacle.unlink()
        run_hopstep("up", "--nodes", 2, "--dir", cluster.dir, check=False)
        assert command.wait(PATIENCE) == 0
    cluster.up()
    cluster.wipe("n0")
    assert order(cluster.file, "paid") == result


def test_a_voter_with_no_successor_is_said_to_need_its_disk(make_cluster):
    cluster = make_cluster(nodes=3, workers=1, connect=False)
    assert (
        "still a voter, so keep its data folder"
        in run_hopstep("drain", "n2", cluster=cluster).stdout
    )


def test_the_last_live_node_is_not_drained_while_another_is_lost(make_cluster):
    cluster = make_cluster(nodes=2, workers=1, connect=False)
    cluster.kill("n1")
    cluster.wait_for_state("n1", "lost")
    done = run_hopstep("drain", "n0", cluster=cluster, check=False)
    assert done.returncode == 1 and "n1 is lost" in done.stderr
    assert cluster.status()["n0"].state == "up"


def test_three_voters_that_drain_at_once_wait_for_the_spare(tmp_path):
    names = [f"n{index}" for index in range(6)]
    with NodesByHand(tmp_path, *names) as nodes, contextlib.ExitStack() as stack:
        for name in names[:5]:
            nodes.start(name, "--workers=1")
        eventually(lambda: sum(row["voter"] for row in nodes.rows()) == 5, PATIENCE)
        nodes.start("n5", "--workers=1")
        result, obstacle = order(nodes.file, "paid"), tmp_path / "n5" / "control" / "store.draft"
        obstacle.parent.mkdir(exist_ok=True)
        obstacle.touch()
        commands = [stack.enter_context(draining(nodes, name)) for name in names[:3]]
        nodes.signal("n5", signal.SIGKILL)
        log = tmp_path / "n2" / "node.log"
        eventually(lambda: "the majority needs its vote" in log.read_text(), PATIENCE)
        obstacle.unlink()
        nodes.running["n5"].wait()
        nodes.start("n5", "--workers=1")
        assert [command.wait(PATIENCE) for command in commands] == [0] * 3
        assert order(nodes.file, "paid") == result


@pytest.mark.parametrize(
    ("count", "number", "words"),
    [
        (2, signal.SIGKILL, "n1 was lost before it had drained"),
        (2, signal.SIGSTOP, "n1 was lost before it had drained"),
        (2, signal.SIGINT, "before it had drained"),
        (1, signal.SIGKILL, "before the drain had ended"),
    ],
)
def test_a_drain_that_is_cut_short_fails(make_cluster, tmp_path, count, number, words):
    cluster, name = make_cluster(nodes=count, workers=1, node="n0"), f"n{count - 1}"
    _running = gated.options(node=name).remote(tmp_path)
    eventually((tmp_path / "began").exists)
    with draining(cluster, name) as command:
        os.kill(cluster.pid(name), number)
        assert command.wait(PATIENCE) == 1
        assert words in command.stderr.read()
    assert run_hopstep("drain", name, cluster=cluster, check=False).returncode == 1


SUSPENDED = """
    import os, sys, time, hopstep
    @hopstep.remote(max_retries=0, node="n0")
    def charge(folder):
        open(f"{folder}/began", "w").close()
        while not os.path.exists(f"{folder}/gate"):
            time.sleep(0.01)
        return "charged"
    hopstep.init(node="n1")
    print(hopstep.get(charge.remote(sys.argv[1])))
"""


def test_a_node_stays_until_its_suspended_client_has_moved(make_cluster, write_script, tmp_path):
    cluster = make_cluster(nodes=2, workers=1, connect=False)
    words = [sys.executable, write_script(SUSPENDED), tmp_path]
    with subprocess.Popen(words, env=environment(cluster), stdout=-1, text=True) as client:
        try:
            eventually((tmp_path / "began").exists)
            suspend(client)
            with draining(cluster, "n1") as command:
                assert stays(cluster, "n1", command, "it stays for a suspended client")
                client.send_signal(signal.SIGCONT)
                assert command.wait(PATIENCE) == 0
            (tmp_path / "gate").touch()
            assert client.communicate(timeout=PATIENCE)[0] == "charged\n"
        finally:
            client.kill()


def test_a_new_clients_tasks_wait_for_the_large_node_that_was_drained(tmp_path):
    where = hopstep.remote(lambda: hopstep.current().node)
    with NodesByHand(tmp_path, "small", "large") as nodes:
        nodes.start("small", "--workers=1", "--memory=1GiB")
        nodes.start("large", "--workers=4", "--memory=4GiB")
        run_hopstep("drain", "large", cluster=nodes)
        nodes.running["large"].wait(PATIENCE)
        with hopstep.init(nodes.file):
            refs = [where.options(num_cpus=4).remote(), where.options(memory=2 << 30).remote()]
            with pytest.raises(RefusedError):
                hopstep.get(where.options(num_cpus=5).remote(), timeout=PATIENCE)
            nodes.start("large", "--workers=4", "--memory=4GiB")
            assert hopstep.get(refs, timeout=PATIENCE) == ["large"] * 2


def test_stopping_the_other_voters_ends_a_drain_that_waits_for_a_lost_spare(request, tmp_path):
    machines = Machines(tmp_path, 4)
    request.addfinalizer(machines.close)
    machines.found(3)
    machines.start("n3")
    machines.settle()
    machines.kill("n3")
    with hopstep.init(machines.through("n0")):
        _running = gated.options(node="n2").remote(tmp_path)
        eventually((tmp_path / "began").exists)
        with draining(machines.file, "n2"):
            for name in ("n0", "n1"):
                machines.processes[name].terminate()
            eventually(
                lambda: sum(row["left"] for row in machines.status("n2")["nodes"]) == 2, PATIENCE
            )
            (tmp_path / "gate").touch()
            assert machines.processes["n2"].wait(PATIENCE) == 0


def test_up_does_not_count_a_node_that_is_leaving(make_cluster, tmp_path):
    @hopstep.remote(node="n1", max_retries=0)
    def sit():
        (tmp_path / "began").touch()
        return until((tmp_path / "done").exists, 100)

    def n1():
        return json.loads(run_hopstep("status", "--json", cluster=cluster).stdout)["nodes"][1]

    cluster = make_cluster(3, 1, node="n0")
    up = "up", "--nodes=3", "--dir", cluster.dir
    ref = sit.remote()
    eventually((tmp_path / "began").exists, PATIENCE, "the task")
    with draining(cluster.file, "n1") as drain:
        refused = run_hopstep(*up, "--workers=2", check=False)
        (tmp_path / "done").touch()
        assert drain.wait(PATIENCE) == 0
    assert refused.returncode == 1
    assert "n1 is leaving" in refused.stderr
    assert hopstep.get(ref, timeout=PATIENCE)
    run_hopstep(*up)
    assert [n1()[it] for it in ("state", "draining", "workers")] == ["up", False, 2]
