"""The client puts a value and keeps its ref. A task on n3 hands the ref to an actor on n1, which keeps it, and
the task ends. n3, which now runs nothing, is killed. The actor gets ObjectLostError for good, though the client is alive
and reads the value. --control: the client hands the ref to the actor itself, and n3 is killed all the same."""
import hopstep
from _kit import CONTROL, cluster, need, outcome, run


@hopstep.remote
class Registry:
    def register(self, entry):
        self.entry = entry

    def read(self):
        return hopstep.get(self.entry["table"], timeout=20)


@hopstep.remote(node="n3")
def register(registry, entry):
    hopstep.get(registry.register.remote(entry))
    return hopstep.current().node


def main():
    with cluster(4) as nodes:
        hopstep.init(node="n0")
        table, registry = hopstep.put("the client's table"), Registry.options(node="n1").remote()
        if CONTROL:
            hopstep.get(registry.register.remote({"table": table}))
        else:
            need(hopstep.get(register.remote(registry, {"table": table})) == "n3", "the task ran elsewhere")
        nodes.kill("n3")
        nodes.await_eviction("n3")
        seen = [outcome(lambda: hopstep.get(registry.read.remote(), timeout=30)) for _ in range(2)]
        own = hopstep.get(table, timeout=5)
        return seen == [own] * 2, f"the client reads {own!r}, and the actor {seen[-1]!r}"


run(main)
