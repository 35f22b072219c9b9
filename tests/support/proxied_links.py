"""A proxy in front of each node, which can lose what passes between two of them."""

import contextlib
import os
import socket
import struct
import sys
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1


def inode_of_far_end(near):
    """Asks the kernel for the one socket, as a list of all takes seconds on a busy machine."""
    (host, port), (to_host, to_port) = near.getpeername(), near.getsockname()
    ends = struct.pack("!HH16s16s", port, to_port, *map(socket.inet_aton, (host, to_host)))
    any_state, no_cookie = b"\xff" * 4, bytes(4) + b"\xff" * 8
    request = bytes([socket.AF_INET, socket.IPPROTO_TCP, 0, 0]) + any_state + ends + no_cookie
    head = struct.pack("IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(head + request)
        return int.from_bytes(kernel.recv(1024)[84:88], sys.byteorder)


@dataclass
class Flow:
    ends: frozenset
    sockets: tuple
    active_at: float = field(default_factory=time.monotonic)
    is_lost: bool = False


class Links:
    def __init__(self, machines):
        self.machines, self.flows, self.cuts = machines, [], set()
        self.bytes_per_second = float("inf")
        """For each connection."""
        self.ports = {name: socket.create_server(("127.0.0.1", 0)) for name in machines.names}
        for name in machines.names:
            threading.Thread(target=self._accept, args=(name,), daemon=True).start()

    def found(self):
        at = {name: f"127.0.0.1:{port.getsockname()[1]}" for name, port in self.ports.items()}
        for name in self.machines.names:
            found = ("--found",) if name == "n0" else ()
            options = f"--advertise={at[name]}", f"--join={at['n0']}", *found
            self.machines.start(name, options=options)
        self.machines.settle()

    def cut(self, one, other):
        ends = frozenset((one, other))
        assert any(flow.ends == ends for flow in self.flows)
        self.cuts.add(ends)

    def forget(self, idle_for):
        """As a firewall does: with no word to either end."""
        for flow in self.flows:
            flow.is_lost |= time.monotonic() - flow.active_at > idle_for

    def close(self):
        for port in [*self.ports.values(), *(end for flow in self.flows for end in flow.sockets)]:
            with contextlib.suppress(OSError):
                port.shutdown(socket.SHUT_RDWR)
            port.close()

    def _accept(self, name):
        host, port = self.machines.addresses[name].split(":")
        with contextlib.suppress(OSError):
            while True:
                near, _ = self.ports[name].accept()
                try:
                    ends = frozenset((name, self._owner_of(near)))
                    far = socket.create_connection((host, int(port)))
                except OSError:
                    near.close()
                    continue
                flow = Flow(ends, (near, far))
                self.flows.append(flow)
                for way in ((near, far), (far, near)):
                    threading.Thread(target=self._pass_on, args=(flow, *way), daemon=True).start()

    def _owner_of(self, near):
        if not (inode := inode_of_far_end(near)):
            # Its caller has given up. Searching for each such would keep a starved proxy behind.
            return None
        link = f"socket:[{inode}]"
        for name, node in list(self.machines.processes.items()):
            for file in Path(f"/proc/{node.pid}/fd").glob("*"):
                with contextlib.suppress(OSError):
                    if os.readlink(file) == link:
                        return name
        return None

    def _pass_on(self, flow, source, sink):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                flow.active_at = time.monotonic()
                time.sleep(len(data) / self.bytes_per_second)
                if not flow.is_lost and flow.ends not in self.cuts:
                    sink.sendall(data)
        if not flow.is_lost and flow.ends not in self.cuts:
            with contextlib.suppress(OSError):
                sink.shutdown(socket.SHUT_WR)
