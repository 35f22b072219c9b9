"""An actor gives one unfinished ref
to two clients, and its node is killed. The first client gets the value, and the second ObjectLostError.
--control: this client is the first."""
import time
import hopstep
from _kit import CONTROL, cluster, need, outcome, run

FIRST = """
    import sys, hopstep
    hopstep.init(namespace="shop", node="n0")
    ref = hopstep.get(hopstep.get_actor("desk").report.remote())
    print(flush=True)
    sys.stdin.read()
"""


@hopstep.remote(node="n1")
def build():
    time.sleep(6)
    return "the report"


@hopstep.remote(node="n2")
class Desk:
    ref = None

    def report(self):
        self.ref = self.ref or build.remote()
        return self.ref


def main():
    with cluster(3) as nodes:
        hopstep.init(namespace="shop", node="n0")
        desk = Desk.options(name="desk").remote()
        if not CONTROL:
            need(nodes.client(FIRST).stdout.readline() == "\n", "the first client failed")
        ref = hopstep.get(desk.report.remote(), timeout=30)
        need(not hopstep.wait([ref], timeout=0)[0], "the task has ended already")
        nodes.kill("n2")
        got = outcome(lambda: hopstep.get(ref, timeout=40))
        return got == "the report", f"the ref that had reached this client gave {got!r}"


run(main)
