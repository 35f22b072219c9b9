"""Nodes whose every connection passes a relay of the test's own, which can be slow or cut."""

import contextlib
import os
import socket
from dataclasses import dataclass

import hopstep
from support.machines import Machines
from support.relays import Relay, split


@dataclass
class Wire:
    """One direction of a machine's link."""

    relay: Relay
    way: str
    name: str

    @property
    def carried(self):
        return self.relay.call("carried", self.way, self.name)


class RelayedNodes:
    """Nodes `n0`.. of one slot, with this process, `client`, connected through `n0`."""

    def __init__(self, folder, count):
        self._machines = Machines(folder, count)
        self.file = self._machines.file

    def __enter__(self):
        machines, outer = self._machines, dict(self._machines.addresses)
        machines.move(*machines.names)
        ports = {name: socket.create_server(split(outer[name])) for name in machines.names}
        self._relay = Relay("Holding", ports, machines.addresses)
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(self._relay.close)
            cleanup.callback(machines.close)
            cleanup.callback(self._relay.call, "lift_limits")
            cleanup.callback(self.mend)
            machines.on_start = self.name_process
            self.name_process("client", os.getpid())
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

    def name_process(self, name, pid):
        """Its connections go by this name, but for those that already have one."""
        self._relay.call("name_process", name, pid)

    def cut_off(self, *names):
        """These reach only each other. Their connections to the rest stay open, and silent."""
        self._relay.call("cut_off", names)

    def hang_up_on_client(self):
        """Closes its ends of its connections. While it is cut off, new ones get no answer."""
        self._relay.call("hang_up_on", "client")

    def mend(self):
        self._relay.call("mend")

    def limit(self, name, mbit, pid=None):
        """Slows a machine's link, and gives its two directions: from it, and to it.

        `pid` is that of another client, which then goes by `name`.
        """
        if pid:
            self.name_process(name, pid)
        self._relay.call("limit", name, mbit * 125_000)
        return Wire(self._relay, "from", name), Wire(self._relay, "to", name)
