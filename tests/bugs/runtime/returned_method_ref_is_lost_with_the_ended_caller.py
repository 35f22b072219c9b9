"""A task on n3 calls an actor on n1 and returns the call's ref, which reaches the client. n3 is then
killed. The actor is unharmed and finishes the call, but the client's ref raises ObjectLostError, whatever the retries.
--control: the task returns the ref of a plain task on n1 instead, and n3 is killed all the same."""
import time
import hopstep
from _kit import CONTROL, cluster, outcome, run


@hopstep.remote(max_task_retries=-1, max_restarts=-1)
class Desk:
    booked = 0

    def book(self):
        time.sleep(6)
        self.booked += 1
        return "booked"

    def count(self):
        return self.booked


@hopstep.remote(node="n1")
def book():
    time.sleep(6)
    return "booked"


@hopstep.remote(node="n3")
def order(desk, is_plain):
    return book.remote() if is_plain else desk.book.remote()


def main():
    with cluster(4) as nodes:
        hopstep.init(node="n0")
        desk = Desk.options(node="n1").remote()
        hopstep.get(desk.count.remote())
        ref = hopstep.get(order.remote(desk, CONTROL))
        time.sleep(0.5)
        nodes.kill("n3")
        got = outcome(lambda: hopstep.get(ref, timeout=40))
        count = hopstep.get(desk.count.remote(), timeout=20)
        return got == "booked", f"the ref that had reached the client gave {got!r}; the actor has booked {count}"


run(main)
