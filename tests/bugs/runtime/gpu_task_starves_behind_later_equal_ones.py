"""Two nodes have a GPU each. Another client keeps four short GPU tasks queued on each, by `node=`. This
client's task asks for no more than they do, but is passed between the nodes every 100 ms, and so is always last. It
waits for as long as the stream lasts. --control: it names a node too, and so keeps its place."""
import time
import hopstep
from _kit import CONTROL, cluster, need, outcome, run

STREAM = """
    import time, hopstep
    work = hopstep.remote(num_gpus=1, max_calls=0)(time.sleep)
    queued = {work.options(node=node).remote(0.3): node for node in ("n0", "n1") * 4}
    for done in range(1000):
        [ref], _ = hopstep.wait([*queued])
        node = queued.pop(ref)
        queued[work.options(node=node).remote(0.3)] = node
        if done == 4:
            print(flush=True)
"""


@hopstep.remote(num_gpus=1)
def infer():
    return "ran"


def main():
    with cluster(2, "--gpus", 1) as nodes:
        stream = nodes.client(STREAM)
        need(stream.stdout.readline() == "\n", "the stream did not start")
        began = time.monotonic()
        got = outcome(lambda: hopstep.get(infer.options(node="n0" if CONTROL else None).remote(), timeout=45))
        need(stream.poll() is None, "the stream has ended")
        return got == "ran", f"after {time.monotonic() - began:.1f} s, behind queues of about 1 s, it gave {got!r}"


run(main)
