"""Two of three nodes are frozen for 19 s. The actors on the third are
never restarted, and their calls have retries. With no lease their node sends the waiting calls back each second, and a
newer call that is on its way meanwhile gets ahead of them. Only first starts are compared, as retries may repeat.
--control: the freeze is 10 s, which is under the 15 s after which calls are sent back."""
import time
import hopstep
from _kit import CONTROL, cluster, need, run


@hopstep.remote(node="n2", max_restarts=-1, max_task_retries=-1)
class Log:
    def __init__(self):
        self.rows = []

    def append(self, number):
        self.rows.append(number)

    def read(self):
        return hopstep.current().attempt, list(dict.fromkeys(self.rows))


def main():
    with cluster(3) as nodes:
        hopstep.init(node="n2")
        seen = []
        for _ in range(3):
            logs = [Log.remote() for _ in range(6)]
            hopstep.get([it.read.remote() for it in logs], timeout=30)
            nodes.freeze("n0"), nodes.freeze("n1")
            time.sleep(4)
            refs = [it.append.remote(n) for n in range(300) for it in logs]
            time.sleep(5 if CONTROL else 14.5)
            for number in range(300, 1000):
                refs += [it.append.remote(number) for it in logs]
                time.sleep(0.004)
                if number == 400:
                    nodes.thaw("n0"), nodes.thaw("n1")
            hopstep.get(refs, timeout=40)
            for instance, rows in hopstep.get([it.read.remote() for it in logs]):
                need(instance == 1 and sorted(rows) == list(range(1000)), "an actor was restarted")
                seen += [(a, b) for a, b in zip(rows, rows[1:]) if a > b][:1]
            if seen:
                break
            time.sleep(3)
        return not seen, f"{len(seen)} of 6 actors started a later call before an earlier one: {seen}"


run(main)
