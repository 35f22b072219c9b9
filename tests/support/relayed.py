"""Nodes whose every connection passes a relay of the test's own, which can be slow or cut."""

import contextlib
import os
import socket
import threading
import time

import hopstep
from support.callers import inode_of_far_end, owner_of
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
        self._wires, self._sockets, self._clients = {}, [], {"client": os.getpid()}
        # By the inode of the caller's socket.
        self._callers, self._near_ends = {}, {}
        self._looking, self._cleanup = threading.Lock(), contextlib.ExitStack()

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
        for inode, caller in list(self._callers.items()):
            if caller == "client":
                _hang_up(self._near_ends[inode])

    def mend(self):
        self._island = set()
        self._is_whole.set()

    def limit(self, name, mbit, pid=None):
        """Slows a machine's link, and gives its two directions: from it, and to it.

        `pid` is that of another client, which then goes by `name`.
        """
        if pid:
            with self._looking:
                self._clients[name] = pid
                strangers = [inode for inode, caller in self._callers.items() if not caller]
                self._callers |= {inode: owner_of(inode, {name: pid}) for inode in strangers}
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
                _in_thread(self._serve, listener.accept()[0], name, address)

    def _caller(self, inode):
        return self._callers[inode]

    def _serve(self, near, name, address):
        with near, contextlib.suppress(OSError), socket.create_connection(address) as far:
            # Nothing has passed yet, so a caller that has closed its socket has had no handshake.
            if not (inode := inode_of_far_end(near)):
                return
            with self._looking:
                self._near_ends[inode] = near
                self._callers[inode] = owner_of(inode, self._machines.pids() | self._clients)
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            back = _in_thread(self._pump, far, near, lambda: (name, self._caller(inode)))
            self._pump(near, far, lambda: (self._caller(inode), name))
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
