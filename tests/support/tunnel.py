"""A way into a cluster whose connections a test can close."""

import contextlib
import json
import os
import socket
from collections.abc import Callable, Iterator
from pathlib import Path
from subprocess import Popen

from .cluster import Cluster
from .relays import Relay


@contextlib.contextmanager
def tunnel(cluster: Cluster, folder: Path) -> Iterator[tuple[Path, Callable[[Popen[str]], None]]]:
    """Gives a cluster file that leads to `n0`, and a function that hangs up on a stopped client.

    Nodes give up a silent client in 15 s once its connection is closed, and otherwise in a minute.
    """
    listed = json.loads(Path(cluster.file).read_text())
    listener = socket.create_server(("127.0.0.1", 0))
    nodes = [{"name": "n0", "address": f"127.0.0.1:{listener.getsockname()[1]}"}]
    file, credential = folder / "tunnel.json", str(cluster.dir / listed["credential"])
    file.write_text(json.dumps({"nodes": nodes, "credential": credential}))

    def hang_up_on(client: Popen[str]) -> None:
        # Until all its threads have stopped, one could connect again.
        os.waitid(os.P_PID, client.pid, os.WSTOPPED | os.WNOWAIT)
        relay.call("hang_up")

    relay = Relay("Plain", {"n0": listener}, {"n0": listed["nodes"][0]["address"]})
    with contextlib.closing(relay):
        yield file, hang_up_on
