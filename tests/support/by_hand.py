"""Nodes that are started one by one, so that each can have options of its own."""

import json
import os
import signal
import socket
import subprocess
from collections.abc import Sequence
from pathlib import Path

import pytest

from .processes import HOPSTEP, environment, run_hopstep, signal_machine
from .waiting import PATIENCE, eventually


class NodesByHand:
    """The first to start is the founder. As a path, it is its `cluster.json`."""

    def __init__(self, folder: Path, *names: str) -> None:
        self.dir, self.file = folder, str(folder / "cluster.json")
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        # Bound but not listening, so the ports stay ours and a node can still listen on them.
        self._ports = [socket.socket() for _ in names]
        self._addresses: dict[str, str] = {}
        for name, port in zip(names, self._ports, strict=True):
            port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            port.bind(("127.0.0.1", 0))
            self._addresses[name] = f"127.0.0.1:{port.getsockname()[1]}"
        listed = [f"--node={name}={address}" for name, address in self._addresses.items()]
        run_hopstep("credentials", "create", "--dir", folder, *listed)

    def __fspath__(self) -> str:
        return self.file

    def __enter__(self) -> "NodesByHand":
        return self

    def __exit__(self, *_) -> None:
        for name, node in self.running.items():
            if node.poll() is None:
                self.signal(name, signal.SIGKILL)
            node.wait()
        for port in self._ports:
            port.close()

    def start(
        self,
        name: str,
        *options: object,
        disk: str | None = None,
        under: Sequence[str] = (),
        **env: str,
    ) -> None:
        """Returns once it serves. `disk`, such as "64m", gives it a disk of that size.

        `under` is a command that runs the node's.
        """
        # With itself for a join list, the founder does not wait for the others.
        data, found = (
            self.dir / name,
            [] if self.running else ["--found", "--join", self._addresses[name]],
        )
        command = [*under, *HOPSTEP, "node", "--name", name, "--data-dir", data, *found, *options]
        if disk:
            data.mkdir()
            mount = f'mount -t tmpfs -o size={disk} none "$0" && exec "$@"'
            on_disk = ["unshare", "-rm", "sh", "-c", mount, os.fspath(data)]
            if subprocess.run([*on_disk, "true"], check=False).returncode != 0:
                pytest.skip("this machine allows no user namespace")
            command = [*on_disk, *command]
        self.running[name] = node = subprocess.Popen(
            list(map(str, command)), env=environment(self, **env), start_new_session=True
        )
        eventually(lambda: self._row(name) == ("up", node.pid), PATIENCE, f"{name} to serve")

    def signal(self, name: str, number: signal.Signals) -> None:
        signal_machine(self.running[name].pid, number)

    def rows(self) -> list[dict]:
        status = run_hopstep("status", "--json", cluster=self, check=False).stdout
        return json.loads(status)["nodes"] if status else []

    def _row(self, name: str) -> tuple[str, int] | None:
        return next(((it["state"], it["pid"]) for it in self.rows() if it["name"] == name), None)
