"""A task on n3 once handed the client's ref to an actor on n1, which keeps it. n3 runs nothing, and neither
hosts nor owns an actor, but `hopstep drain n3` never returns. (SIGTERM then loses the ref after --drain-for: see
actors_kept_ref_is_lost_with_a_bystander.py.) --control: the client hands the ref over itself."""
import subprocess
import hopstep
from _kit import CONTROL, cli, cluster, need, run


@hopstep.remote
class Registry:
    def register(self, entry):
        self.entry = entry


@hopstep.remote(node="n3")
def register(registry, entry):
    hopstep.get(registry.register.remote(entry))
    return hopstep.current().node


def main():
    with cluster(4):
        hopstep.init(node="n0")
        table, registry = hopstep.put("the client's table"), Registry.options(node="n1").remote()
        need(hopstep.get(register.remote(registry, None if CONTROL else [table])) == "n3", "the task ran elsewhere")
        if CONTROL:
            hopstep.get(registry.register.remote([table]))
        try:
            need(cli("drain", "n3", timeout=60).returncode == 0, "the drain was refused")
        except subprocess.TimeoutExpired:
            return False, "the drain of an idle node had not ended after 60 s"
        return True, "the drain ended"


run(main)
