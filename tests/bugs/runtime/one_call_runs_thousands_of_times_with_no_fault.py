"""A method counts a request and returns a shared, unfinished ref. Two clients each call it once.
The second client's answer is thrown away as if a ref were lost, and its call is sent again until it has no retries
left or the task ends: thousands of times with `max_task_retries=-1`. --control: one client makes both calls."""
import time
import hopstep
from _kit import CONTROL, cluster, need, run

FIRST = """
    import sys, hopstep
    hopstep.init(namespace="shop")
    ref = hopstep.get(hopstep.get_actor("desk").report.remote())
    print(flush=True)
    sys.stdin.read()
"""


@hopstep.remote
def build():
    time.sleep(6)
    return "the report"


@hopstep.remote(max_task_retries=-1)
class Desk:
    charged, ref = 0, None

    def report(self):
        self.charged += 1
        self.ref = self.ref or build.remote()
        return self.ref

    def count(self):
        return self.charged, hopstep.current().attempt


def main():
    with cluster(2) as nodes:
        hopstep.init(namespace="shop")
        desk = Desk.options(name="desk").remote()
        if CONTROL:
            first = hopstep.get(desk.report.remote())
        else:
            need(nodes.client(FIRST).stdout.readline() == "\n", "the first client failed")
        need(hopstep.get(hopstep.get(desk.report.remote(), timeout=30), timeout=30) == "the report", "no report")
        charged, instance = hopstep.get(desk.count.remote())
        need(instance == 1, "the actor was restarted")
        return charged == 2, f"2 calls were made, nothing failed, and the method ran {charged} times"


run(main)
