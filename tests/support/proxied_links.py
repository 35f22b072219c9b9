"""A proxy in front of each node, which can lose what passes between two of them."""

import socket
from collections.abc import MutableSet

from .relays import Relay


class Cuts(MutableSet):
    """The pairs of names that are cut apart. A change takes effect at once."""

    def __init__(self, relay):
        self._relay, self._pairs = relay, frozenset()

    def __contains__(self, pair):
        return pair in self._pairs

    def __iter__(self):
        return iter(self._pairs)

    def __len__(self):
        return len(self._pairs)

    def add(self, pair):
        self.update([pair])

    def update(self, pairs):
        self._set(self._pairs.union(pairs))

    def discard(self, pair):
        self._set(self._pairs - {pair})

    def clear(self):
        self._set(frozenset())

    def _set(self, pairs):
        self._pairs = pairs
        self._relay.call("set_cuts", pairs)


class Links:
    _kind = "Losing"

    def __init__(self, machines):
        self.machines = machines
        self.ports = {name: socket.create_server(("127.0.0.1", 0)) for name in machines.names}
        self._relay = Relay(self._kind, self.ports, machines.addresses)
        self.cuts = Cuts(self._relay)
        assert not machines.processes, "the proxy learns of nodes as they start"
        machines.on_start = lambda name, pid: self._relay.call("name_process", name, pid)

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
        self._relay.call("lose_cut_flows")
        self.cuts.clear()
        return result

    def cut(self, one, other):
        ends = frozenset((one, other))
        assert self._relay.call("has_flow", ends)
        self.cuts.add(ends)

    def forget(self, idle_for):
        """As a firewall does: with no word to either end."""
        self._relay.call("lose_idle_flows", idle_for)

    def _set_rate(self, bytes_per_second):
        self._relay.call("set_rate", bytes_per_second)

    bytes_per_second = property(fset=_set_rate, doc="For each connection.")

    def close(self):
        self.machines.on_start = None
        self._relay.close()


class RejectingLinks(Links):
    """A cut closes each connection, as a firewall that rejects does."""

    _kind = "Rejecting"
