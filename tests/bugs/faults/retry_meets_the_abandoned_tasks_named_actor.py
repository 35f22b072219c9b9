"""A task that is abandoned with its parent keeps its named actor, so the retry fails on the name, or counts everything twice.

R1, A3, A9. `tally` makes a named counter and feeds it. Its parent's machine is killed, which ends `tally` and its process. A crash of
`tally` itself ends the actor, and the retry is right. Here the actor stays until its calls are done, and a saved job stores `ValueError`.
--get-if-exists: the retry gets the old actor, and stores a wrong total.
--control: the machine that is killed is `tally`'s own. Model-made.
"""
from _kit import *
import hopstep

REUSES = "--get-if-exists" in sys.argv


@hopstep.remote(node="n0")
class Counter:
    total = 0

    def add(self, amount):
        time.sleep(0.3)
        self.total += amount
        return self.total


@hopstep.remote(node="n2")
def tally(log):
    counter = Counter.options(name="orders", get_if_exists=REUSES).remote()
    totals = [counter.add.remote(1) for _ in range(10)]
    hopstep.get(totals[0])
    note(log, "counting")
    return hopstep.get(totals)[-1]


@hopstep.remote(node="n1")
def report(log):
    return hopstep.get(tally.remote(log))


def main():
    with cluster(5) as work:
        known = nodes()
        hopstep.init(node="n0")
        job = hopstep.submit(report, work / "log")
        need(until(lambda: lines(work / "log"), 20), "it did not start")
        signal_node("n2" if CONTROL else "n1", signal.SIGKILL, known)
        got = outcome(lambda: job.result(40))
        hopstep.shutdown()
        return got == 10, f"the saved result is {got}, and 10 is right"


run(main)
