"""Relays of TCP connections, which run in a process of their own: see `relays.py`.

It is a script that imports only the standard library, so that it starts at once.
"""

import contextlib
import os
import pickle
import socket
import struct
import sys
import threading
import time
from dataclasses import dataclass, field

NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST = 4, 20, 1


@dataclass
class Flow:
    """One connection, from the process `caller` to the node `callee`."""

    near: socket.socket
    far: socket.socket
    inode: int
    callee: str
    caller: str | None = None
    active_at: float = field(default_factory=time.monotonic)
    is_lost: bool = False

    @property
    def ends(self):
        return frozenset((self.caller, self.callee))

    def hang_up(self):
        for end in self.near, self.far:
            shut(end)


class Plain:
    """Passes bytes on, and knows which process has dialled."""

    def __init__(self, routes):
        self.flows, self._pids, self._looking = [], {}, threading.Lock()
        for name, (descriptor, address) in routes.items():
            in_thread(self._accept, socket.socket(fileno=descriptor), name, address)

    def name_process(self, name, pid):
        with self._looking:
            self._pids = {old: it for old, it in self._pids.items() if it != pid} | {name: pid}
            for flow in self.flows:
                flow.caller = flow.caller or owner_of(flow.inode, {name: pid})

    def hang_up(self):
        with self._looking:
            for flow in self.flows:
                flow.hang_up()

    def _accept(self, listener, name, address):
        with contextlib.suppress(OSError):
            while True:
                in_thread(self._serve, listener.accept()[0], name, address)

    def _serve(self, near, name, address):
        with contextlib.suppress(OSError), contextlib.ExitStack() as unless_served:
            unless_served.enter_context(near)
            far = unless_served.enter_context(socket.create_connection(address))
            # Nothing has passed yet, so a caller that has closed its socket has had no handshake.
            if not (inode := inode_of_far_end(near)):
                return
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            unless_served.pop_all()
            with self._looking:
                flow = Flow(near, far, inode, name, owner_of(inode, self._pids))
                self.flows.append(flow)
            in_thread(self._pump, flow, far, near)
            self._pump(flow, near, far)

    def _pump(self, flow, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)


class Losing(Plain):
    """Loses what passes between two nodes that are cut apart."""

    cuts, bytes_per_second = frozenset(), float("inf")

    def set_cuts(self, cuts):
        self.cuts = cuts

    def set_rate(self, bytes_per_second):
        self.bytes_per_second = bytes_per_second

    def has_flow(self, ends):
        return any(flow.ends == ends for flow in self.flows)

    def lose_cut_flows(self):
        for flow in self.flows:
            flow.is_lost |= flow.ends in self.cuts

    def lose_idle_flows(self, idle_for):
        for flow in self.flows:
            flow.is_lost |= time.monotonic() - flow.active_at > idle_for

    def _pump(self, flow, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                flow.active_at = time.monotonic()
                time.sleep(len(data) / self.bytes_per_second)
                if not flow.is_lost and flow.ends not in self.cuts:
                    sink.sendall(data)
        if not flow.is_lost and flow.ends not in self.cuts:
            shut(sink, socket.SHUT_WR)


class Rejecting(Losing):
    """A cut closes each connection, as a firewall that rejects does."""

    def set_cuts(self, cuts):
        super().set_cuts(cuts)
        for flow in self.flows:
            if flow.ends in cuts:
                flow.hang_up()

    def _pump(self, flow, source, sink):
        if flow.ends in self.cuts:
            flow.hang_up()
        super()._pump(flow, source, sink)


class Wire:
    """One direction of a machine's link, which all of its connections share."""

    def __init__(self, bytes_per_second):
        self._rate, self._free_at, self._lock = bytes_per_second, 0.0, threading.Lock()
        self.carried = 0

    def carry(self, size):
        with self._lock:
            self.carried += size
            self._free_at = due = max(self._free_at, time.monotonic() - 0.01) + size / self._rate
        time.sleep(max(0, due - time.monotonic()))


class Holding(Plain):
    """Slows a machine's link, or holds back what crosses a cut until it is mended."""

    def __init__(self, routes):
        self._island, self._is_whole, self._wires = set(), threading.Event(), {}
        super().__init__(routes)

    def cut_off(self, names):
        self._is_whole.clear()
        self._island = set(names)

    def mend(self):
        self._island = set()
        self._is_whole.set()

    def hang_up_on(self, caller):
        for flow in self.flows:
            if flow.caller == caller:
                shut(flow.near)

    def limit(self, name, bytes_per_second):
        self._wires |= {(way, name): Wire(bytes_per_second) for way in ("from", "to")}

    def lift_limits(self):
        self._wires = {}

    def carried(self, way, name):
        return self._wires[way, name].carried

    def _pump(self, flow, source, sink):
        with contextlib.suppress(OSError):
            while data := source.recv(16 << 10):
                self._pass(flow, source, len(data))
                sink.sendall(data)
        self._pass(flow, source, 0)
        flow.hang_up()

    def _pass(self, flow, source, size):
        if len(self._island & flow.ends) == 1:
            self._is_whole.wait()
        ends = (flow.caller, flow.callee) if source is flow.near else (flow.callee, flow.caller)
        for way in zip(("from", "to"), ends, strict=True):
            if wire := self._wires.get(way):
                wire.carry(size)


def inode_of_far_end(near):
    """Asks the kernel for the one socket, as a list of all takes seconds on a busy machine.

    It is 0 if the caller has given up.
    """
    (host, port), (to_host, to_port) = near.getpeername(), near.getsockname()
    ends = struct.pack("!HH16s16s", port, to_port, *map(socket.inet_aton, (host, to_host)))
    any_state, no_cookie = b"\xff" * 4, bytes(4) + b"\xff" * 8
    request = bytes([socket.AF_INET, socket.IPPROTO_TCP, 0, 0]) + any_state + ends + no_cookie
    head = struct.pack("IHHII", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(head + request)
        return int.from_bytes(kernel.recv(1024)[84:88], sys.byteorder)


def owner_of(inode, pids):
    """The name of the process that has this socket, if it is one of `pids`."""
    for name, pid in pids.items():
        with contextlib.suppress(OSError):
            for number in os.listdir(f"/proc/{pid}/fd"):
                with contextlib.suppress(OSError):
                    if os.readlink(f"/proc/{pid}/fd/{number}") == f"socket:[{inode}]":
                        return name
    return None


def shut(end, how=socket.SHUT_RDWR):
    with contextlib.suppress(OSError):
        end.shutdown(how)


def in_thread(function, *args):
    threading.Thread(target=function, args=args, daemon=True).start()


def main():
    """Makes a relay, and answers calls of its methods until the test's process has gone."""
    kind, routes = pickle.load(sys.stdin.buffer)
    relay = globals()[kind](routes)
    with contextlib.suppress(EOFError):
        while True:
            method, args = pickle.load(sys.stdin.buffer)
            pickle.dump(getattr(relay, method)(*args), sys.stdout.buffer)
            sys.stdout.flush()


if __name__ == "__main__":
    main()
