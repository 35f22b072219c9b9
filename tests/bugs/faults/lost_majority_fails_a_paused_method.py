"""A paused method of a restartable actor is failed, or run twice, when the voters have no majority for 15 s.

B3, B4, A19, D32. Two of three nodes are frozen for 20 s during the pause. Neither has the actor, and the debugger stays connected.
One more call comes meanwhile, which makes the node look at its lease.
--once: the call has no retries, so it fails. --control: the actor has no restarts. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote(max_restarts=0 if CONTROL else 1, max_task_retries=0 if "--once" in sys.argv else -1, node="n0")
class Till:
    total = 0

    def add(self, amount):
        self.total += amount
        return self.total

    def read(self):
        return self.total


def main():
    with cluster(3):
        known = nodes()
        hopstep.init(node="n0")
        with Session(node="n0") as s:
            s.break_at("add", temporary=True)
            with s.marking():
                till = Till.remote()
                ref = till.add.remote(10)
            stop, caller = s.wait(20), Later(lambda: hopstep.get(ref))
            try:
                [signal_node(it, signal.SIGSTOP, known) for it in ("n1", "n2")]
                time.sleep(4)
                with s.marking():
                    later = till.read.remote()
                time.sleep(17)
            finally:
                [signal_node(it, signal.SIGCONT, known) for it in ("n1", "n2")]
            time.sleep(3)
            during = caller.value
            need(stop.eval("amount") == "10", "the stop has gone")
            events = kinds(s)
        got, total = caller.within(20), outcome(lambda: hopstep.get(till.read.remote(), timeout=10))
        hopstep.shutdown()
        return (got, total) == (10, 10), f"in the pause: {during}; add(10) gave {got}; the total is {total}; events: {events}"


run(main)
