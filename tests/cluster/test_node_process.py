"""`hopstep node`, as on a real machine, and the processes under it."""

import contextlib
import http.client
import itertools
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from pathlib import Path

import psutil
import pytest

import hopstep
from hopstep.exceptions import ObjectLostError, WorkerCrashedError
from support import HOPSTEP, environment, eventually, examples, is_running, run_hopstep, run_script


@hopstep.remote
def processes():
    return {"worker": os.getpid(), "fork server": os.getppid(), "group": os.getpgid(os.getppid())}


class Machines:
    """Two nodes that are started by hand, from what `hopstep credentials create` wrote."""

    def __init__(self, folder):
        self.folder, self.file, self.started = folder, folder / "cluster.json", []
        # Bound but not listening, so the ports stay ours and a node can still listen on them.
        self.ports = {name: socket.socket() for name in ("alpha", "beta")}
        listed = []
        for name, port in self.ports.items():
            port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            port.bind(("127.0.0.1", 0))
            listed += ["--node", f"{name}=127.0.0.1:{port.getsockname()[1]}"]
        run_hopstep("credentials", "create", "--dir", folder, *listed)

    def words(self, name):
        return ["node", "--name", name, "--data-dir", self.folder / name, "--workers", "1"]

    def start(self, name, *more):
        return self.run([*HOPSTEP, *self.words(name), *more])

    def run(self, command):
        node = subprocess.Popen(
            command, env=environment(self.file), stderr=subprocess.PIPE, text=True
        )
        self.started.append(node)
        return node

    def states(self):
        nodes = json.loads(run_hopstep("status", "--json", cluster=self.file).stdout)["nodes"]
        return {node["name"]: node["state"] for node in nodes}


def wait_to_hear(node, pattern):
    heard = []
    for line in node.stderr:
        if found := re.search(pattern, line):
            return found
        heard.append(line)
    raise AssertionError(f"the node ended without saying {pattern!r}: {heard}")


@pytest.fixture
def machines(tmp_path):
    machines = Machines(tmp_path)
    yield machines
    hopstep.shutdown()
    for node in machines.started:
        node.kill()
        node.communicate()
    for port in machines.ports.values():
        port.close()


def test_nodes_wait_for_a_founder_then_serve_and_stop_cleanly(machines):
    beta = machines.start("beta")
    wait_to_hear(beta, "waiting to join through 127.0.0.1.*--found")
    machines.start("alpha", "--found")
    wait_to_hear(beta, "beta is serving")
    hopstep.init(machines.file, node="beta")
    pids = hopstep.get(processes.options(node="beta").remote(), timeout=60)
    assert pids["group"] == beta.pid

    beta.terminate()
    assert beta.wait(timeout=30) == 0
    eventually(lambda: not any(map(is_running, pids.values())))
    eventually(lambda: machines.states() == {"alpha": "up", "beta": "lost"})


def test_a_node_is_healthy_from_its_start_and_ready_from_joining_to_draining(machines, tmp_path):
    port = machines.ports["probes"] = socket.socket()
    port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    port.bind(("127.0.0.1", 0))
    address = f"127.0.0.1:{port.getsockname()[1]}"

    def probe(path):
        with contextlib.closing(http.client.HTTPConnection(address)) as connection:
            connection.request("GET", path)
            return connection.getresponse().status

    wait_to_hear(machines.start("beta", "--metrics", address), "waiting to join")
    assert (probe("/healthz"), probe("/readyz")) == (200, 503)
    machines.start("alpha", "--found")
    eventually(lambda: probe("/readyz") == 200, 60)
    hopstep.init(machines.file)
    busy = hopstep.remote(lambda: ((tmp_path / "begun").touch(), time.sleep(600)))
    _ref = busy.options(node="beta").remote()
    eventually((tmp_path / "begun").exists)
    machines.run([*HOPSTEP, "drain", "beta"])
    eventually(lambda: probe("/readyz") == 503)
    assert probe("/healthz") == 200


def test_a_data_folder_takes_one_node(machines):
    wait_to_hear(machines.start("alpha", "--found"), "is serving")
    second = [*machines.words("alpha"), "--listen", "127.0.0.1:0"]
    done = run_hopstep(*second, cluster=machines.file, check=False)
    assert done.returncode == 1 and "another node is running in" in done.stderr
    assert machines.states() == {"alpha": "up"}


def test_up_refuses_the_folder_of_a_real_cluster(machines):
    before = machines.file.read_text()
    done = run_hopstep("up", "--nodes", 1, "--dir", machines.folder, check=False)
    assert "choose another --dir" in done.stderr and machines.file.read_text() == before


def test_metrics_have_a_bounded_label_for_the_function(machines):
    url = wait_to_hear(
        machines.start("alpha", "--found", "--metrics", "127.0.0.1:0"), r"http://\S+"
    )[0]
    hopstep.init(machines.file)
    for name in ['a "b"\\\n', *(f"f{number}" for number in range(119))]:

        def task():
            pass

        task.__name__ = task.__qualname__ = name
        hopstep.get(hopstep.remote(task).remote(), timeout=60)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        lines = response.read().decode().splitlines()
    metrics = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    assert sum(name.startswith("hopstep_function_attempts_total") for name in metrics) == 101
    assert metrics[r'hopstep_function_attempts_total{function="a \"b\"\\\n"}'] == "1"
    assert metrics['hopstep_function_run_seconds_count{function="(others)"}'] == "20"
    assert float(metrics['hopstep_function_seconds_total{function="f0",phase="startup"}']) > 0


def test_metrics_count_finished_tasks(machines):
    alpha = machines.start("alpha", "--found", "--metrics", "127.0.0.1:0")
    url = wait_to_hear(alpha, r"http://\S+")[0]
    hopstep.init(machines.file)
    hopstep.get([processes.remote() for _ in range(7)], timeout=60)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url) as response:
        page = response.read().decode()
    metrics = dict(line.split() for line in page.splitlines() if not line.startswith("#"))
    assert metrics["hopstep_tasks_finished_total"] == "7"
    assert metrics["hopstep_tasks_failed_total"] == "0"
    assert metrics["hopstep_tasks_paused"] == "0"
    assert metrics["hopstep_control_leader"] == "1"
    assert int(metrics["hopstep_received_bytes_total"]) > 0


def test_an_embedded_node_ends_with_its_input(tmp_path):
    folder = tmp_path / "embedded"
    command = [*HOPSTEP, "node", "--embedded", "--workers", "1", "--dir", folder]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as node:
        hopstep.init(node.stdout.readline().strip())
        pids = hopstep.get(processes.remote(), timeout=60)
        hopstep.shutdown()
    assert node.returncode == 0 and not folder.exists()
    eventually(lambda: not any(map(is_running, pids.values())))


@pytest.mark.parametrize(
    ("die", "how"),
    [
        (lambda: os._exit(3), "exit code 3"),
        (lambda: signal.raise_signal(signal.SIGSEGV), "killed by SIGSEGV"),
    ],
)
def test_a_crash_is_named_and_leaves_no_zombie(make_cluster, die, how):
    cluster = make_cluster(nodes=1)
    with pytest.raises(WorkerCrashedError, match=how):
        hopstep.get(hopstep.remote(max_retries=0)(die).remote(), timeout=60)
    family = psutil.Process(cluster.pid("n0")).children(recursive=True)
    assert family and all(is_running(process.pid) for process in family)


def test_a_dead_fork_server_is_replaced(make_cluster):
    cluster = make_cluster(nodes=1, workers=1)
    before = hopstep.get(processes.remote(), timeout=60)
    os.kill(before["fork server"], signal.SIGKILL)
    eventually(lambda: not is_running(before["worker"]))
    after = hopstep.get(processes.remote(), timeout=60)
    assert after["fork server"] != before["fork server"] and after["group"] == cluster.pid("n0")


def test_workers_die_with_their_node_even_while_frozen(make_cluster):
    cluster = make_cluster(nodes=1)
    pids = hopstep.get(processes.remote(), timeout=60)
    cluster.freeze("n0")
    os.kill(cluster.pid("n0"), signal.SIGKILL)
    eventually(lambda: not any(map(is_running, pids.values())))


def test_an_evicted_node_kills_its_workers_and_comes_back(make_cluster):
    cluster = make_cluster(nodes=3, node="n0")
    before = hopstep.get(processes.options(node="n2").remote(), timeout=60)
    cluster.freeze("n2")
    cluster.wait_for_state("n2", "lost")
    cluster.thaw("n2")
    cluster.wait_for_state("n2", "up")
    assert not is_running(before["worker"])
    assert cluster.status()["n2"].pid == before["group"]
    eventually(lambda: "n2" in hopstep.nodes())
    after = hopstep.get(processes.options(node="n2").remote(), timeout=60)
    assert after["group"] == before["group"]


def test_a_worker_that_ruins_its_ring_harms_only_itself(make_cluster):
    @hopstep.remote(max_retries=0)
    def scribble():
        import ctypes
        import time

        maps = Path("/proc/self/maps").read_text().splitlines()
        start = next(int(line.split("-")[0], 16) for line in maps if "hopstep-ring" in line)
        ctypes.memset(start, 0xAB, 256)
        time.sleep(100)

    cluster = make_cluster(nodes=1)
    with pytest.raises(WorkerCrashedError):
        hopstep.get(scribble.remote(), timeout=60)
    assert hopstep.get(processes.remote(), timeout=60)["group"] == cluster.pid("n0")


def test_the_documented_systemd_unit_is_valid_and_its_command_serves(machines, tmp_path):
    [unit] = examples("docs/cluster.md", "ini")
    port = str(machines.ports["alpha"].getsockname()[1])
    for theirs, ours in {
        "/opt/hopstep/bin/hopstep": " ".join(HOPSTEP),
        "/etc/hopstep": str(tmp_path),
        "/var/lib/hopstep": str(tmp_path / "alpha"),
        "--name %H": "--name alpha",
        "%H:7411": f"127.0.0.1:{port}",
        "0.0.0.0:7411": f"127.0.0.1:{port}",
    }.items():
        unit = unit.replace(theirs, ours)
    if shutil.which("systemd-analyze"):
        (tmp_path / "hopstep.service").write_text(unit)
        verify = ["systemd-analyze", "verify", tmp_path / "hopstep.service"]
        verdict = subprocess.run(verify, capture_output=True, text=True, check=False)
        assert "hopstep.service" not in verdict.stderr and verdict.returncode == 0

    founder = machines.start("alpha", "--found")
    wait_to_hear(founder, "is serving")
    founder.send_signal(signal.SIGINT)
    assert founder.wait(timeout=30) == 0
    command = re.search(r"ExecStart=(.*)", unit.replace("\\\n", " "))[1].split()
    wait_to_hear(machines.run(command), "alpha is serving")
    assert machines.states() == {"alpha": "up"}


def test_a_key_that_is_used_again_after_its_retention_gives_the_new_result(machines):
    wait_to_hear(machines.start("alpha", "--found", "--retention", "1s"), "is serving")
    hopstep.init(machines.file)
    slowly = hopstep.remote(lambda value: time.sleep(0.5) or value)
    polled = hopstep.submit(slowly, "first", key="reused")
    with pytest.raises(hopstep.exceptions.GetTimeoutError):
        polled.result(timeout=0)
    assert hopstep.job(polled.id).result(timeout=30) == "first"
    values = itertools.count()

    def is_new():
        # The first job may expire between these two calls. No later one may go missing: the next
        # call would find it under the key.
        value = next(values)
        with contextlib.suppress(ObjectLostError):
            found = hopstep.submit(slowly, value, key="reused").result(30)
            assert found in ("first", value)
            return found == value

    eventually(is_new)


def test_a_kept_poll_is_not_the_result_of_a_key_that_another_has_used_again(machines, write_script):
    wait_to_hear(machines.start("alpha", "--found", "--retention", "4s"), "is serving")
    hopstep.init(machines.file)
    same = hopstep.remote(lambda value: value)

    def poll():
        with contextlib.suppress(hopstep.exceptions.GetTimeoutError):
            return hopstep.submit(same, "second", key="reused").result(timeout=0)

    polled = hopstep.submit(same, "first", key="reused")
    with pytest.raises(hopstep.exceptions.GetTimeoutError):
        polled.result(timeout=0)
    other = write_script("""
        import time, hopstep
        from hopstep.exceptions import ObjectLostError
        try:
            while hopstep.submit(lambda: "second", key="reused").result() == "first":
                time.sleep(0.1)
        except ObjectLostError:  # The first job expired between the two calls.
            assert hopstep.submit(lambda: "second", key="reused").result() == "second"
    """)
    run_script(other, cluster=machines.file)
    assert eventually(poll) == "second"


def test_an_idle_voter_uses_next_to_no_cpu(make_cluster):
    cluster = make_cluster(3, 1)
    assert hopstep.submit(lambda: 7).result(timeout=60) == 7
    nodes = [psutil.Process(cluster.pid(name)) for name in cluster.names]
    before = [sum(node.cpu_times()[:2]) for node in nodes]
    time.sleep(3)
    used = [sum(node.cpu_times()[:2]) - was for node, was in zip(nodes, before, strict=True)]
    assert max(used) < 0.6
