"""A detached actor with max_restarts=-1 "survives the loss of any two machines". It ends for good at the loss of ONE,
the oldest node, if its constructor reads a ref that was inside an argument (a list of shards). Its maker lives and still holds that ref.

A second actor, on another node, runs on after the loss, and then dies when its own machine is lost, however much later.
--control passes the same refs as top-level arguments. Model-made.
"""
from _kit import *

import hopstep


@hopstep.remote(max_restarts=-1, lifetime="detached")
class Index:
    def __init__(self, *shards):
        self.rows = sum(shards if CONTROL else hopstep.get(shards[0]), [])

    def size(self):
        return len(self.rows), hopstep.current().node, hopstep.current().attempt


def main():
    cluster = Cluster(**{f"n{index}": [] for index in range(5)})
    hopstep.init(node="n2", namespace="scene")
    shards = {name: [hopstep.put([1, 2, 3]), hopstep.put([4, 5])] for name in ("n0", "n4")}
    here, there = (Index.options(name=name, node=name).remote(*own if CONTROL else [own]) for name, own in shards.items())
    ask = lambda actor: bounded(lambda: hopstep.get(actor.size.remote(), timeout=25), 30)
    need([ask(here), ask(there)] == [(5, "n0", 1), (5, "n4", 1)], "the actors did not start where they were put")
    time.sleep(2)
    cluster.kill("n0")
    time.sleep(4)
    first = ask(here)
    print("after the loss of n0, the actor that ran there:", first)
    cluster.start("n0")
    cluster.settle()
    print("the other one:", ask(there))
    cluster.kill("n4")
    time.sleep(4)
    second = ask(there)
    print("and after the loss of its own machine, with n0 back:", second)
    need(hopstep.get(shards["n0"]) == hopstep.get(shards["n4"]) == [[1, 2, 3], [4, 5]], "the client lost its own refs")
    if isinstance(first, str) or isinstance(second, str):
        return False, f"one machine was lost at a time, and the maker still holds the refs, but a detached actor with max_restarts=-1 has ended for good: {first if isinstance(first, str) else second}"
    return True, "both actors were restarted"


run(main)
