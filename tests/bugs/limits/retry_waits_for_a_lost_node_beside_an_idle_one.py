"""A retry waits five minutes for a dead node, while a healthy one stands idle.

A task's node is killed. The only other node is out of descriptors for those three seconds (`prlimit`), so it cannot start
a worker. That counts as its refusal, and it is never asked again. `--control`: the kill alone.
"""
import os, resource, signal, time
import _kit as k
import hopstep

PATIENCE = 45


@hopstep.remote(node="n1")
def price(started):
    if hopstep.current().attempt == 1:
        started.touch()
        time.sleep(100)
    return hopstep.current().node


@hopstep.remote
def other():
    return hopstep.current().node


def main():
    with k.cluster(nodes=2, workers=2) as work:
        hopstep.init(node="n0")
        pids, ref = k.pids(), price.remote(work / "started")
        if not k.until((work / "started").exists):
            raise k.NoScene("the task did not start")
        usual = resource.prlimit(pids["n0"], resource.RLIMIT_NOFILE)
        if not k.CONTROL:
            resource.prlimit(pids["n0"], resource.RLIMIT_NOFILE, (k.descriptors(pids["n0"]), usual[1]))
        os.killpg(pids["n1"], signal.SIGKILL)
        if not k.until(lambda: k.log_lines("evicted n1"), 15):
            raise k.NoScene("n1 was not evicted")
        time.sleep(1)
        resource.prlimit(pids["n0"], resource.RLIMIT_NOFILE, usual)
        fresh, began = hopstep.get(other.remote(), timeout=10), time.monotonic()
        got = k.outcome(lambda: hopstep.get(ref, timeout=PATIENCE))
        return got == "n0", f"a new task ran at once on {fresh}; the retry gave {got} after {time.monotonic() - began:.1f} s"


k.run(main)
