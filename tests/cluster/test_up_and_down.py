"""`hopstep up`, `down` and `status`."""

import json
import os
import resource
import shutil
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import hopstep
from support import HOPSTEP, Cluster, environment, eventually, is_running, run_hopstep


@hopstep.remote
def where():
    return hopstep.current().node


def assert_all_serve(cluster):
    assert {name: node.state for name, node in cluster.status().items()} == dict.fromkeys(
        cluster.names, "up"
    )
    eventually(lambda: sorted(hopstep.nodes()) == sorted(cluster.names))
    pinned = [where.options(node=name).remote() for name in cluster.names]
    assert hopstep.get(pinned, timeout=60) == cluster.names


def test_status_describes_each_node(cluster):
    status = json.loads(run_hopstep("status", "--json", cluster=cluster).stdout)
    assert [node["name"] for node in status["nodes"]] == cluster.names
    assert status["leader"] in [node["name"] for node in status["nodes"] if node["voter"]]
    for node in status["nodes"]:
        assert (node["state"], node["workers"]) == ("up", 2)
        assert node["address"].startswith("127.0.0.1:")
        assert os.getpgid(node["pid"]) == node["pid"]
        assert (Path(node["data_dir"]) / "node.log").is_file()
    assert "leader" in run_hopstep("status", cluster=cluster).stdout


def test_a_node_need_not_grow_its_table_of_files_while_it_serves(shared_cluster):
    pid = shared_cluster.status()["n0"].pid
    size = Path(f"/proc/{pid}/status").read_text().partition("FDSize:")[2].split()[0]
    assert int(size) >= min(4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1])


def test_the_cluster_may_be_named_on_either_side_of_the_command(shared_cluster):
    before = run_hopstep("--cluster", shared_cluster.file, "status", "--json")
    after = run_hopstep(
        "status", "--json", "--cluster", shared_cluster.file, env={"HOPSTEP_CLUSTER": "missing"}
    )
    assert json.loads(before.stdout)["nodes"] == json.loads(after.stdout)["nodes"]


def test_up_leaves_running_nodes_alone_and_can_grow(make_cluster):
    cluster = make_cluster(nodes=2)
    pids = [cluster.pid(name) for name in cluster.names]
    cluster.names += ["n2", "n3"]
    cluster.up()
    assert [cluster.pid("n0"), cluster.pid("n1")] == pids
    assert_all_serve(cluster)


@pytest.mark.parametrize("harm", ["kill", "wipe", "freeze"])
@pytest.mark.parametrize("victim", ["n0", "n2"])
def test_up_restarts_only_the_node_that_is_down(make_cluster, harm, victim):
    cluster = make_cluster(nodes=3)
    before = cluster.status()
    getattr(cluster, harm)(victim)
    cluster.wait_for_state(victim, "lost")
    cluster.up()
    for name, node in cluster.status().items():
        assert (node.pid != before[name].pid) == (name == victim)
    assert not is_running(before[victim].pid)
    assert_all_serve(cluster)


def test_up_at_once_after_a_kill_of_every_node(make_cluster):
    cluster = make_cluster(nodes=3)
    for name in cluster.names:
        os.killpg(cluster.pid(name), 9)
    cluster.up()
    assert_all_serve(cluster)


def test_up_copes_when_every_old_port_has_been_taken(make_cluster):
    cluster = make_cluster(nodes=3, connect=False)
    ports = [int(node.address.split(":")[1]) for node in cluster.status().values()]
    cluster.down()
    squatters = [socket.create_server(("127.0.0.1", port)) for port in ports]
    cluster.up()
    hopstep.init(cluster.file)
    assert_all_serve(cluster)
    for squatter in squatters:
        squatter.close()


def test_up_founds_anew_when_every_disk_is_empty(make_cluster):
    cluster = make_cluster(nodes=2, connect=False)
    cluster.wipe("n0", "n1")
    cluster.up()
    hopstep.init(cluster.file)
    assert_all_serve(cluster)


def test_status_shows_who_is_lost_without_a_majority(make_cluster):
    cluster = make_cluster(nodes=3, connect=False)
    cluster.kill("n0")
    cluster.freeze("n1")
    expected = {"n0": "lost", "n1": "lost", "n2": "up"}
    eventually(
        lambda: {name: node.state for name, node in cluster.status().items()} == expected, 60
    )


def test_down_ends_frozen_nodes_and_spares_other_clusters(make_cluster, shared_cluster):
    cluster = make_cluster(nodes=2)
    assert_all_serve(cluster)
    pids = cluster.processes("n0") + cluster.processes("n1")
    hopstep.shutdown()
    cluster.freeze("n1")
    cluster.down()
    assert len(pids) >= 6 and not any(map(is_running, pids))
    assert all(is_running(shared_cluster.pid(name)) for name in shared_cluster.names)
    assert run_hopstep("down", "--dir", cluster.dir).stdout == "0 nodes stopped.\n"
    assert "no node" in run_hopstep("status", cluster=cluster, check=False).stderr


def test_down_finds_nodes_whose_folder_was_removed(make_cluster):
    cluster = make_cluster(nodes=1, connect=False)
    # Or it may write into a folder that has just been emptied.
    cluster.freeze("n0")
    shutil.rmtree(cluster.dir)
    cluster.thaw("n0")
    cluster.down()
    assert not is_running(cluster.pid("n0"))


def test_down_finds_nodes_whose_folder_was_moved(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, connect=False)
    moved = cluster.dir.rename(tmp_path / "moved")
    assert run_hopstep("down", "--dir", moved).stdout == "1 node stopped.\n"
    assert not is_running(cluster.pid("n0"))


def test_up_and_down_find_a_node_whose_folder_is_a_link(make_cluster, tmp_path):
    cluster = make_cluster(nodes=1, connect=False)
    cluster.down()
    link = cluster.dir / "n0"
    link.symlink_to(shutil.move(link, tmp_path / "other disk"))
    cluster.up()
    before = cluster.status()
    cluster.up()
    assert cluster.status() == before
    assert run_hopstep("down", "--dir", cluster.dir).stdout == "1 node stopped.\n"


def test_up_lists_running_nodes_again_that_the_file_omits(make_cluster):
    cluster = make_cluster(nodes=3, workers=1, connect=False)
    before, file = cluster.status(), cluster.dir / "cluster.json"
    whole = json.loads(file.read_text())
    file.write_text(json.dumps(whole | {"nodes": whole["nodes"][:1]}))
    cluster.up()
    assert (cluster.status(), json.loads(file.read_text())) == (before, whole)


def test_a_client_goes_on_with_a_cluster_that_was_founded_anew(make_cluster):
    cluster = make_cluster(nodes=1, workers=1, connect=False)
    cluster.down()
    cluster.up()
    hopstep.init(cluster.file)
    assert_all_serve(cluster)
    cluster.wipe("n0")
    cluster.up()
    assert_all_serve(cluster)


def test_clusters_start_side_by_side_in_awkward_folders(tmp_path):
    folders = [tmp_path / f"é {index} ) {'long' * 50}" / ("er" * 100) for index in range(3)]
    clusters = [Cluster(folder, 2, 1) for folder in folders]
    try:
        with ThreadPoolExecutor() as pool:
            list(pool.map(Cluster.up, clusters))
        nodes = [node for cluster in clusters for node in cluster.status().values()]
        assert len({node.address for node in nodes if node.state == "up"}) == 6
    finally:
        for cluster in clusters:
            cluster.close()


def test_nodes_keep_no_pipe_of_the_caller(make_cluster):
    cluster = make_cluster(nodes=1, connect=False)
    cluster.down()
    reader, writer = os.pipe()
    command = [*HOPSTEP, "up", "--nodes", "1", "--dir", cluster.dir]
    subprocess.run(command, pass_fds=[writer], capture_output=True, check=True, env=environment())
    os.close(writer)
    os.set_blocking(reader, False)
    assert os.read(reader, 1) == b""


@pytest.mark.parametrize(
    ("words", "complaint"),
    [
        (["status"], "no cluster is named"),
        (["status", "--cluster", "missing.json"], "missing.json"),
        (["status", "--cluster", sys.executable], "cannot use the cluster file"),
        (["up", "--nodes", "1"], "--dir"),
        (["up", "--nodes", "1", "--dir", "file/below"], "cannot make file/below"),
        (["down", "--dir", "."], "has started no cluster"),
        (["node", "--data-dir", "data"], "hopstep credentials create"),
        (["node", "--embedded", "--dir", "."], "is not empty"),
    ],
)
def test_a_mistake_gets_one_clear_line(tmp_path, words, complaint):
    (tmp_path / "file").touch()
    done = run_hopstep(*words, cwd=tmp_path, check=False)
    assert done.returncode == 1 and complaint in done.stderr and done.stderr.count("\n") == 1
    assert os.listdir(tmp_path) == ["file"]


@pytest.mark.parametrize("command", ["demo", "bench"])
def test_kestrel_commands_get_all_their_arguments(command):
    assert "--nodes" in run_hopstep(command, "--help").stdout


@pytest.mark.no_debugger
@pytest.mark.parametrize("command", ["debug", "dap", "jobs", "tasks", "sessions"])
def test_debugger_commands_say_that_it_is_missing(command):
    assert "without the debugger" in run_hopstep(command, "--json", check=False).stderr
