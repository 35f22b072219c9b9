"""Nodes whose every connection passes a relay of the test's own, which can be slow or cut."""

import contextlib
import os
import socket
import threading
import time

import psutil

import hopstep
from support.machines import Machines

CHUNK = 16 << 10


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


class RelayedNodes:
    """Nodes `n0`.. of one slot, with this process, `client`, connected through `n0`."""

    def __init__(self, folder, count):
        self._machines = Machines(folder, count)
        self.file = self._machines.file
        self._island, self._is_whole = set(), threading.Event()
        self._wires, self._sockets, self._clients = {}, [], {}
        self._arrivals, self._dialled, self._looking = set(), {}, threading.Lock()
        self._near_ends, self._cleanup = {}, contextlib.ExitStack()

    def __enter__(self):
        machines = self._machines
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(self._close)
            outer = dict(machines.addresses)
            machines.move(*machines.names)
            for name in machines.names:
                listener = socket.create_server(_split(outer[name]))
                self._sockets.append(listener)
                _in_thread(self._accept, listener, name, _split(machines.addresses[name]))
            for name in machines.names:
                found = ("--found", f"--join={outer[name]}") if name == "n0" else ()
                machines.start(name, options=(f"--advertise={outer[name]}", *found))
                machines.hear(name, "is serving")
                # So the first three are the voters.
                if name == "n2":
                    machines.settle()
            machines.settle()
            hopstep.init(str(self.file), node="n0")
            self._cleanup = cleanup.pop_all()
        return self

    def __exit__(self, *_):
        self._cleanup.close()

    def cut_off(self, *names):
        """These reach only each other. Their connections to the rest stay open, and silent."""
        self._is_whole.clear()
        self._island = set(names)

    def hang_up_on_client(self):
        """Closes its ends of its connections. While it is cut off, new ones get no answer."""
        for source in self._ends("client") & set(self._near_ends):
            _hang_up(self._near_ends[source])

    def mend(self):
        self._island = set()
        self._is_whole.set()

    def limit(self, name, mbit, pid=None):
        """Slows a machine's link, and gives its two directions: from it, and to it.

        `pid` is that of another client, which then goes by `name`.
        """
        if pid:
            self._clients[name] = pid
        # Now, or the first look would hold up every link at once.
        self._look(name)
        wires = Wire(mbit * 125_000), Wire(mbit * 125_000)
        self._wires["from", name], self._wires["to", name] = wires
        return wires

    def _close(self):
        self.mend()
        self._wires.clear()
        self._machines.close()
        for each in self._sockets:
            _hang_up(each)
            each.close()

    def _accept(self, listener, name, address):
        with contextlib.suppress(OSError):
            while True:
                _in_thread(self._serve, *listener.accept(), name, address)

    def _caller(self, address):
        """Who dialled from there, of those that have a fault. A look is slow, so few are made."""
        names = self._island | {name for _, name in list(self._wires)}
        for name in names:
            if (name, address) not in self._dialled:
                with self._looking:
                    if (name, address) not in self._dialled:
                        self._look(name)
        return next((name for name in names if self._dialled[name, address]), None)

    def _look(self, name):
        arrivals, ends = list(self._arrivals), self._ends(name)
        self._dialled |= {(name, each): each in ends for each in arrivals}

    def _ends(self, name):
        if name == "client":
            return set(_own_ends())
        pid = self._clients.get(name) or self._machines.processes[name].pid
        try:
            return {(it.laddr, it.raddr) for it in psutil.Process(pid).net_connections("tcp4")}
        except psutil.NoSuchProcess:
            return set()

    def _serve(self, near, source, name, address):
        # Both ends name a connection, as a port serves several at once. It may be a closed one's.
        source = source, near.getsockname()
        for key in list(self._dialled):
            if key[1] == source:
                self._dialled.pop(key, None)
        self._arrivals.add(source)
        self._near_ends[source] = near
        with near, contextlib.suppress(OSError), socket.create_connection(address) as far:
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            back = _in_thread(self._pump, far, near, lambda: (name, self._caller(source)))
            self._pump(near, far, lambda: (self._caller(source), name))
            back.join()

    def _pump(self, source, sink, ends):
        with contextlib.suppress(OSError):
            while data := source.recv(CHUNK):
                self._pass(*ends(), len(data))
                sink.sendall(data)
        self._pass(*ends(), 0)
        _hang_up(source)
        _hang_up(sink)

    def _pass(self, sender, receiver, size):
        if len(self._island & {sender, receiver}) == 1:
            self._is_whole.wait()
        for way in ("from", sender), ("to", receiver):
            if wire := self._wires.get(way):
                wire.carry(size)


def _own_ends():
    """psutil reads every socket of the machine, which takes seconds on a busy one."""
    for number in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            end = socket.socket(fileno=int(number))
            try:
                yield end.getsockname(), end.getpeername()
            finally:
                end.detach()


def _split(address):
    host, port = address.split(":")
    return host, int(port)


def _hang_up(end):
    with contextlib.suppress(OSError):
        end.shutdown(socket.SHUT_RDWR)


def _in_thread(function, *args):
    thread = threading.Thread(target=function, args=args, daemon=True)
    thread.start()
    return thread
