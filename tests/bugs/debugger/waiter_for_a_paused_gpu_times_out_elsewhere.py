"""A task that waits for a paused task's GPU misses its deadline, as it goes to and fro between that node and a full one.

Two nodes have a GPU each. An actor keeps one for good. Two short tasks share the other, and the first is paused for 8 s.
The second's `deadline=2` stands still only while it is on the paused task's node. It tries up to three times.

--control: the second task is pinned to that node. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote(num_gpus=1, node="n0")
class Server:
    def ready(self):
        return True


def report(x):
    return x


@hopstep.remote(num_gpus=1)
def score(x):
    return report(x)


@hopstep.remote
def batch():
    first = score.remote(0)
    time.sleep(1)
    second = score.options(deadline=2, **{"node": "n1"} if CONTROL else {}).remote(1)
    return hopstep.get([first, second])


def main():
    with cluster(2, 2, "--gpus", 1):
        hopstep.init()
        server = Server.remote()
        hopstep.get(server.ready.remote())
        need(hopstep.get(batch.remote(), timeout=20) == [0, 1], "the undebugged run")
        for _ in range(3):
            with Session() as s:
                s.catch("score", "x == 0")
                ref = batch.remote()
                need(s.wait(20).node == "n1", "the stop is elsewhere")
                time.sleep(8)
            if (got := outcome(lambda: hopstep.get(ref, timeout=20))) != [0, 1]:
                break
        hopstep.shutdown()
        return got == [0, 1], f"undebugged: [0, 1]; after a pause of 8 s and a detach: {got}"


run(main)
