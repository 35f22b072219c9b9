"""A stall of 1.3 s makes a saved job store `DeadlineExceededError` for time that it spent joining.

S30, R1. The job returns after 1.5 s of its 6, and waits for an unread child. Its node stalls, with no eviction, so a backup attempt
starts and is withdrawn. The owner has forgotten the join by then, and counts the rest of it. --control: no stall. Model-made.
"""
from _kit import *
import hopstep


@hopstep.remote(node="n0")
def archive(log):
    note(log, "archive")
    time.sleep(10)


@hopstep.remote(deadline=6)
def book(log):
    note(log, hopstep.current().node)
    time.sleep(1.5)
    archive.remote(log)
    return "booked"


def main():
    with cluster(3) as work:
        known = nodes()
        hopstep.init(node="n0")
        for turn in range(20):
            log = work / f"log{turn}"
            job = hopstep.submit(book.options(scheduling_strategy="SPREAD"), log)
            node = need(until(lambda: lines(log)), "no start")[0]
            if node != "n0":
                break
            job.cancel()
        need(node != "n0" and until(lambda: "archive" in lines(log)), "no child")
        if not CONTROL:
            signal_node(node, signal.SIGSTOP, known)
            time.sleep(1.3)
            signal_node(node, signal.SIGCONT, known)
        got = outcome(lambda: job.result(30))
        hopstep.shutdown()
        return got == "booked", f"the saved result is {got}; starts: {lines(log)}"


run(main)
