"""A deploy script puts 80 MB of weights, makes a named, detached actor from that ref, and exits with 0 once
`.remote()` has returned. The actor never exists, and nothing says so. --control: the weights go by value."""
import time
import hopstep
from _kit import CONTROL, cli, cluster, need, outcome, run

DEPLOY = """
    import sys, hopstep
    hopstep.init(namespace="shop")

    @hopstep.remote(lifetime="detached", max_restarts=-1)
    class Model:
        def __init__(self, weights):
            self.weights = weights

        def size(self):
            return len(self.weights)

    weights = bytes(int(sys.argv[3]))
    weights = weights if sys.argv[2] == "True" else hopstep.put(weights)
    Model.options(name=sys.argv[1]).remote(weights)
    hopstep.get_actor(sys.argv[1])
    print("deployed")
"""


def main():
    with cluster(3) as nodes:
        hopstep.init(namespace="shop")
        seen, size = [], 80_000_000
        for name in ("first", "second", "third"):
            deploy = nodes.client(DEPLOY, name, CONTROL, size)
            need(deploy.stdout.read() == "deployed\n" and deploy.wait() == 0, "the deploy failed")
            time.sleep(2)
            seen.append(outcome(lambda: hopstep.get(hopstep.get_actor(name).size.remote(), timeout=20)))
        lost = [it for it in seen if it != size]
        return not lost, f"{len(lost)} of 3 deployed actors are gone {lost[:1]}; failures: {cli('failures').stdout[:200]}"


run(main)
