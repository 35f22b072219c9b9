"""Nodes that advertise host names."""

import json
import subprocess
import threading
import time
from pathlib import Path

import pytest

import hopstep
from support import PATIENCE, eventually
from support.by_hand import NodesByHand


def with_own_hosts(hosts):
    """A command that runs another with only this file for names."""
    sources = hosts.with_name("nsswitch.conf")
    hosts.write_text("127.0.0.1 localhost\n")
    sources.write_text("hosts: files\n")
    mount = (
        'mount --bind "$0" /etc/hosts && mount --bind "$1" /etc/nsswitch.conf && shift && exec "$@"'
    )
    under = ["unshare", "-rm", "sh", "-c", mount, str(hosts), str(sources)]
    if subprocess.run([*under, "true"], check=False).returncode != 0:
        pytest.skip("this machine allows no user namespace")
    return under


def test_a_node_whose_name_cannot_be_looked_up_is_not_evicted(tmp_path):
    under = with_own_hosts(hosts := tmp_path / "hosts")
    with NodesByHand(tmp_path / "cluster", "a", "b", "named") as nodes:
        address = json.loads(Path(nodes).read_text())["nodes"][-1]["address"]
        nodes.start("a", "--workers", 1, under=under)
        nodes.start("b", "--workers", 1, under=under)
        name = address.replace("127.0.0.1", "localhost")
        nodes.start("named", "--workers", 1, "--listen", address, "--advertise", name, under=under)
        eventually(lambda: sum(row["voter"] for row in nodes.rows()) == 3)
        hosts.write_text("")
        # A shut port has its turn within four seconds, and then five tries, a second apart.
        time.sleep(12)
        assert [row["state"] for row in nodes.rows()] == ["up"] * 3


def test_jobs_are_saved_while_the_leaders_name_cannot_be_looked_up(tmp_path):
    under = with_own_hosts(hosts := tmp_path / "hosts")
    with NodesByHand(tmp_path / "cluster", "a", "b") as nodes:
        for node in json.loads(Path(nodes).read_text())["nodes"]:
            address = node["address"]
            name = address.replace("127.0.0.1", "localhost")
            options = "--workers", 1, "--listen", address, "--advertise", name
            nodes.start(node["name"], *options, under=under)
        with hopstep.init(nodes.file, node="b"):
            assert hopstep.submit(abs, -1).result(PATIENCE) == 1
            hosts.write_text("")
            # A node drops its connection to the leader after five idle seconds.
            time.sleep(6)
            jobs = []
            saving = threading.Thread(target=lambda: jobs.append(hopstep.submit(abs, -2)))
            saving.start()
            saving.join(PATIENCE)
            is_saved = bool(jobs)
            hosts.write_text("127.0.0.1 localhost\n")
            saving.join()
            assert is_saved and jobs[0].result(PATIENCE) == 2
