"""A detached actor waits for a GPU that
another holds, on a node of its own. `hopstep drain n0`, of the oldest node, which runs nothing, never returns.
--control: the node has a second GPU, so both actors run."""
import subprocess, time
import hopstep
from _kit import CONTROL, cli, cluster, need, run


@hopstep.remote(num_gpus=1, lifetime="detached")
class Model:
    pass


def main():
    with cluster(3) as nodes:
        nodes.add("gpu", "--gpus", 2 if CONTROL else 1)
        hopstep.init(node="n1")
        hopstep.get(Model.options(name="serving").remote().__ray_ready__.remote(), timeout=20)
        Model.options(name="standby").remote()
        hopstep.shutdown()
        time.sleep(2)
        try:
            need(cli("drain", "n0", timeout=90).returncode == 0, "the drain was refused")
        except subprocess.TimeoutExpired:
            return False, "the drain of an idle node had not ended after 90 s"
        return True, "the drain ended"


run(main)
