"""Nodes that advertise host names."""

import json
import subprocess
import time
from pathlib import Path

import pytest

from support import eventually
from support.by_hand import NodesByHand


def test_a_node_whose_name_cannot_be_looked_up_is_not_evicted(tmp_path):
    hosts, sources = tmp_path / "hosts", tmp_path / "nsswitch.conf"
    hosts.write_text("127.0.0.1 localhost\n")
    sources.write_text("hosts: files\n")
    mount = (
        'mount --bind "$0" /etc/hosts && mount --bind "$1" /etc/nsswitch.conf && shift && exec "$@"'
    )
    under = ["unshare", "-rm", "sh", "-c", mount, str(hosts), str(sources)]
    if subprocess.run([*under, "true"], check=False).returncode != 0:
        pytest.skip("this machine allows no user namespace")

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
