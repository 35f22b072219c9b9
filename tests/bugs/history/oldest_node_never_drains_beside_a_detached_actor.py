"""A drain "waits for any other actor, and for those that the node owns, unless they are detached". With no fault at all,
`hopstep drain` of the oldest node never returns while a detached actor on ANOTHER node

  - has a ref inside a constructor's argument (the default scene; nobody calls it), or
  - with --churn: is made and killed every three seconds. The draining node goes on taking each new one as its owner.

--control passes the ref at the top level, or makes those actors without lifetime="detached". Model-made.
"""
from _kit import *

import hopstep

CHURN = "--churn" in sys.argv


@hopstep.remote(max_restarts=-1, lifetime="detached", name="index", node="n4")
class Index:
    def __init__(self, shards):
        self.rows = hopstep.get(shards[0]) if isinstance(shards, list) else shards
        time.sleep(0.5)

    def size(self):
        return len(self.rows)


def main():
    cluster = Cluster(**{f"n{index}": [] for index in range(6)})
    hopstep.init(node="n2", namespace="scene")
    shard = hopstep.put((1, 2, 3))
    index = Index.remote((1, 2, 3) if CHURN else shard if CONTROL else [shard])
    need(hopstep.get(index.size.remote(), timeout=30) == 3, "the actor did not start")

    def serve():
        for number in range(40):
            actor = Index.options(name=f"tenant{number}", lifetime="non_detached" if CONTROL else "detached").remote((1, 2, 3))
            hopstep.get(actor.size.remote())
            hopstep.kill(actor)
            time.sleep(2.5)
    CHURN and threading.Thread(target=serve, daemon=True).start()
    began = time.monotonic()
    done = cli("drain", "n0", timeout=75)
    print(*lines(cluster.top / "n0.log")[-2:], sep="\n")
    if done.returncode is None:
        return False, "the drain of n0, which runs nothing, had not ended after 75 s"
    need(done.returncode == 0, done.stderr)
    return True, f"n0 drained in {time.monotonic() - began:.0f} s"


run(main)
