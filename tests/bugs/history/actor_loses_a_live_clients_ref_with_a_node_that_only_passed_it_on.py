"""A ref "stays readable while its client lives and holds it". An actor keeps a ref that its client has `put`. It came through
a task, which has ended. That task's machine is lost: it has neither the value, the actor nor the client's connection.
The actor's `get` then raises ObjectLostError for good, and a method that returns the ref raises WorkerCrashedError, though nothing crashed (A7).
With --sigterm that node is stopped cleanly, as in a rolling restart: its drain waits for the loan until --drain-for runs out.

--control hands the ref over from the client itself, and loses the same machine. Model-made.
"""
from _kit import *

import hopstep


@hopstep.remote
class Registry:
    def keep(self, refs):
        self.refs = refs

    def read(self):
        return hopstep.get(self.refs[0])

    def give(self):
        return self.refs


@hopstep.remote
def register(registry, refs):
    hopstep.get(registry.keep.remote(refs))


def main():
    cluster = Cluster(**{f"n{index}": ["--drain-for", "8s"] for index in range(5)})
    hopstep.init(node="n2")
    tariff, registry = hopstep.put({"sea": 70}), Registry.options(node="n4").remote()
    hopstep.get(registry.keep.remote([tariff]) if CONTROL else register.options(node="n3").remote(registry, [tariff]), timeout=30)
    time.sleep(3)
    cluster.signal("n3", signal.SIGTERM if "--sigterm" in sys.argv else signal.SIGKILL)
    cluster.processes["n3"].wait(40)
    time.sleep(2)
    cluster.start("n3")
    cluster.settle()
    read = outcome(lambda: hopstep.get(registry.read.remote(), timeout=20))
    given = outcome(lambda: hopstep.get(hopstep.get(registry.give.remote(), timeout=20)[0]))
    need(hopstep.get(tariff) == {"sea": 70}, "the client lost its own ref")
    print("the actor reads:", read, "\nit gives back:", given)
    return read == given == {"sea": 70}, f"the client lives and holds the ref; its actor reads {read}"


run(main)
