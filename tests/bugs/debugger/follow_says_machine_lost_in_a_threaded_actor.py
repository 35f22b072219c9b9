"""With no fault, `follow` raises `MachineLost: the task's parent was lost` if a threaded actor's method reads through a future.

--control: the method reads with `get`. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote
def price():
    return 42


@hopstep.remote(max_concurrency=4)
class Desk:
    def total(self, refs):
        value = hopstep.get(refs[0]) if CONTROL else refs[0].future().result()
        return value


@hopstep.remote
def order():
    desk = Desk.remote()
    ref = price.remote()
    breakpoint()
    return hopstep.get(desk.total.remote([ref]))


def main():
    with cluster(3, 3):
        hopstep.init()
        seen = []
        for _ in range(3):
            with Session() as s:
                with s.marking():
                    ref = order.remote()
                seen.append(outcome(lambda: s.wait(20).follow("ref", timeout=15).function))
            need(hopstep.get(ref, timeout=20) == 42, "the job's result")
        hopstep.shutdown()
        return seen == ["total"] * 3, f"the reader is `total`, no machine was harmed, and three steps gave {seen}"


run(main)
