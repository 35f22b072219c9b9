"""Nodes on machines and in containers that are set up in ordinary ways."""

import contextlib
import json
import os
import shutil
import subprocess
import sys

import psutil
import pytest

from support import HOPSTEP, PATIENCE, environment, eventually, run_hopstep, run_script
from support.machines import Machines

APART = ["unshare", "-rnmpf", "--mount-proc", "--kill-child"]
APART += ["sh", "-ec", 'ip link set lo up; exec "$@"', "sh"]
WITH_HOSTS = ["unshare", "-m", "sh", "-ec", 'mount --bind "$0" /etc/hosts; exec "$@"']


@pytest.fixture
def start(tmp_path):
    """Starts a node as a container's process 1, and gives it with a way to read what it said."""
    if not shutil.which("unshare") or subprocess.call([*APART, "true"]):
        pytest.skip("this machine allows no network namespace, or lacks `ip`")
    with contextlib.ExitStack() as stack:

        def start(listed, *options, before=()):
            run_hopstep("credentials", "create", "--dir", tmp_path, f"--node={listed}")
            words = ["node", "--name=n0", "--workers=1", f"--data-dir={tmp_path}/n0", *options]
            node = subprocess.Popen(
                [*APART, *before, *HOPSTEP, *words],
                env=environment(tmp_path / "cluster.json"),
                stderr=stack.enter_context((tmp_path / "said").open("w")),
            )
            stack.callback(node.wait)
            stack.callback(node.kill)
            return node, (tmp_path / "said").read_text

        yield start


@pytest.mark.parametrize("options", [[], ["--listen=n0:7411"]], ids=["listed", "given"])
def test_a_node_whose_own_name_is_loopback_opens_no_other_interface(start, write_script, options):
    before = [*WITH_HOSTS, write_script("127.0.1.1 n0\n", "own")]
    _, said = start("n0=n0:7411", "--found", *options, before=before)
    eventually(lambda: "is serving" in said(), PATIENCE)
    assert "is listening on 127.0.1.1:7411" in said() and "--listen 0.0.0.0:7411" in said()


def test_such_a_node_is_refused_if_it_lists_another_machine(start, write_script):
    before = [*WITH_HOSTS, write_script("127.0.1.1 n0\n", "own")]
    node, said = start("n0=n0:7411", "--join=10.0.0.2:7411", before=before)
    assert node.wait(PATIENCE) == 1
    assert "n0:7411 is 127.0.1.1" in said() and "--listen 0.0.0.0:7411" in said()


@pytest.mark.parametrize(
    "options",
    [["--listen=0.0.0.0:7411"], ["--listen=10.0.0.1:7411", "--advertise=n0:7411"]],
    ids=["everywhere", "own address"],
)
def test_others_reach_a_node_whose_own_name_is_loopback(start, write_script, tmp_path, options):
    own, others = write_script("127.0.1.1 n0\n", "own"), write_script("10.0.0.1 n0\n", "others")
    before = ["sh", "-ec", 'ip addr add 10.0.0.1 dev lo; exec "$@"', "sh", *WITH_HOSTS, own]
    node, said = start("n0=n0:7411", "--found", *options, before=before)
    eventually(lambda: "is serving" in said(), PATIENCE)
    beside = ["nsenter", f"--target={node.pid}", "--net", "--user", "--preserve-credentials"]
    status = subprocess.check_output(
        [*beside, *WITH_HOSTS, others, *HOPSTEP, "status", "--json"],
        env=environment(tmp_path / "cluster.json"),
    )
    assert [(it["address"], it["state"]) for it in json.loads(status)["nodes"]] == [
        ("n0:7411", "up")
    ]


def test_a_node_behind_a_published_port_is_told_where_to_listen(start):
    node, said = start("n0=10.0.0.1:7411", "--found")
    assert node.wait(PATIENCE) == 1
    assert "not this machine's" in said() and "--listen 0.0.0.0:7411" in said()


def test_a_node_that_the_file_does_not_list_says_that_it_is_on_loopback(start):
    _, said = start("n1=10.0.0.1:7411")
    eventually(lambda: "is listening" in said(), PATIENCE)
    assert "only on loopback" in said() and "--advertise" in said()


UNDUMPABLE = """
import ctypes, runpy, sys
ctypes.CDLL(None).prctl(4, 0)
sys.argv = ["hopstep", *sys.argv[sys.argv.index("node") :]]
runpy.run_module("hopstep", run_name="__main__")
"""
LARGE = (
    "import hopstep; print(hopstep.get(hopstep.remote(len).remote(hopstep.put(bytes(20 << 20)))))"
)


def test_a_large_value_reaches_the_tasks_of_a_node_that_starts_undumpable(tmp_path, write_script):
    """A file capability on Python makes it so."""
    as_a_user = ["setpriv", "--bounding-set=-sys_ptrace"] if os.geteuid() == 0 else []
    with contextlib.closing(Machines(tmp_path, 1)) as machines:
        before = (*as_a_user, sys.executable, "-c", UNDUMPABLE)
        machines.start("n0", options=("--found",), before=before)
        machines.hear("n0", "is serving")
        assert run_script(write_script(LARGE), cluster=machines.file).stdout == f"{20 << 20}\n"


def test_a_node_that_is_the_first_process_reaps_what_a_probe_leaves(start):
    wrapper, said = start("n0=127.0.0.1:7411", "--found")
    eventually(lambda: "is serving" in said(), PATIENCE)
    [node] = psutil.Process(wrapper.pid).children()
    beside = ["nsenter", f"--target={node.pid}", "--pid", "--user", "--preserve-credentials"]
    subprocess.check_call([*beside, "sh", "-c", "sleep 600 & sleep 600 &"])
    eventually(lambda: [it.name() for it in node.children()].count("sleep") == 2, PATIENCE)
    orphans = [it for it in node.children() if it.name() == "sleep"]
    for orphan in orphans:
        orphan.kill()
    eventually(lambda: not any(it.is_running() for it in orphans), PATIENCE)
