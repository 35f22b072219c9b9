"""A way into a cluster whose connections a test can close."""

import contextlib
import json
import os
import socket
import threading
from collections.abc import Callable, Iterator
from pathlib import Path
from subprocess import Popen

from .cluster import Cluster


@contextlib.contextmanager
def tunnel(cluster: Cluster, folder: Path) -> Iterator[tuple[Path, Callable[[Popen[str]], None]]]:
    """Gives a cluster file that leads to `n0`, and a function that hangs up on a stopped client.

    Nodes give up a silent client in 15 s once its connection is closed, and otherwise in a minute.
    """
    listed = json.loads(Path(cluster.file).read_text())
    host, port = listed["nodes"][0]["address"].split(":")
    ends: list[socket.socket] = []

    def pump(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)

    def accept() -> None:
        with contextlib.suppress(OSError):
            while True:
                pair = listener.accept()[0], socket.create_connection((host, int(port)))
                ends.extend(pair)
                for way in pair, pair[::-1]:
                    threading.Thread(target=pump, args=way, daemon=True).start()

    def hang_up() -> None:
        while ends:
            with ends.pop() as end, contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def hang_up_on(client: Popen[str]) -> None:
        # Until all its threads have stopped, one could connect again.
        os.waitid(os.P_PID, client.pid, os.WSTOPPED | os.WNOWAIT)
        hang_up()

    listener = socket.create_server(("127.0.0.1", 0))
    nodes = [{"name": "n0", "address": f"127.0.0.1:{listener.getsockname()[1]}"}]
    file, credential = folder / "tunnel.json", str(cluster.dir / listed["credential"])
    file.write_text(json.dumps({"nodes": nodes, "credential": credential}))
    threading.Thread(target=accept, daemon=True).start()
    try:
        yield file, hang_up_on
    finally:
        ends.append(listener)
        hang_up()
