"""A proxy in front of each node, which can lose what passes between two of them."""

import contextlib
import socket
import threading
import time
from dataclasses import dataclass, field

from .callers import inode_of_far_end, owner_of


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

    def found(self, count=None):
        for name in self.machines.names[:count]:
            self.start(name, "n0", *["--found"] * (name == "n0"))
        self.machines.settle()

    def start(self, name, contact, *options, called=None):
        at = {name: f"127.0.0.1:{port.getsockname()[1]}" for name, port in self.ports.items()}
        options = f"--advertise={at[name]}", f"--join={at[contact]}", *options
        self.machines.start(name, options=options, called=called)

    def order_without(self, apart, key, *others):
        """The others save the key's result while one voter is cut off, and then they are killed."""
        self.cuts.update(frozenset((apart, other)) for other in others)
        result = self.machines.order(key, others[0])
        self.machines.kill(*others)
        # What is still on its way must not arrive.
        for flow in self.flows:
            flow.is_lost |= flow.ends in self.cuts
        self.cuts.clear()
        return result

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
        return owner_of(inode, self.machines.pids())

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
