"""The test's handle on a relay.

As threads of the test's process, relays would fall silent whenever it held Python's lock.
"""

import pickle
import socket
import subprocess
import sys
import threading
from pathlib import Path


class Relay:
    """Runs the class `kind` of `relay_process.py`, from each node's port to its address."""

    def __init__(self, kind: str, ports: dict[str, socket.socket], addresses: dict[str, str]):
        self._ports, self._calling = ports, threading.Lock()
        self._process = subprocess.Popen(
            [sys.executable, "-I", "-S", Path(__file__).with_name("relay_process.py")],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            pass_fds=[port.fileno() for port in ports.values()],
            start_new_session=True,
        )
        routes = {name: (port.fileno(), split(addresses[name])) for name, port in ports.items()}
        self._send((kind, routes))
        # Its answer shows that it serves.
        self.call("hang_up")

    def call(self, method: str, *args: object):
        """Returns once it has taken effect."""
        with self._calling:
            self._send((method, args))
            return pickle.load(self._process.stdout)

    def close(self) -> None:
        with self._process:
            self._process.kill()
        for port in self._ports.values():
            port.close()

    def _send(self, message: object) -> None:
        pickle.dump(message, self._process.stdin)
        self._process.stdin.flush()


def split(address: str) -> tuple[str, int]:
    host, port = address.split(":")
    return host, int(port)
