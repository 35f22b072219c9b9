"""On a node whose memory is 80% used, a pause makes the paused task's own ancestor time out.

A marked job prices 20 routes of 2 ms, each with `deadline=3`. The first route's leg is at a breakpoint. The other routes
are held behind its waiting parent, and no timeout knows that. The top task gives each a `get(timeout=4)`, the paused one
last. No fault. `--control`: the same pause, with the node's memory free.
"""
import time
import _kit as k
import hopstep
from hopstep.debug import Session


@hopstep.remote
class Model:
    def __init__(self, mib):
        self.weights = b"x" * (mib << 20)

    def ready(self):
        return True


@hopstep.remote
def price_leg(km):
    return 2 * km


@hopstep.remote(deadline=3)
def price_route(km):
    return hopstep.get(price_leg.remote(km)) + 1


@hopstep.remote
def price_all():
    first = price_route.remote(0)
    time.sleep(0.5)
    rest = [price_route.remote(km) for km in range(1, 20)]
    return sum(hopstep.get(ref, timeout=4) for ref in [*rest, first])


def main():
    with k.cluster(nodes=1, workers=4, memory="2GiB"):
        hopstep.init()
        model = Model.remote(1 if k.CONTROL else 1580)
        hopstep.get(model.ready.remote())
        time.sleep(2)
        expected = hopstep.get(price_all.remote(), timeout=20)
        with Session() as s:
            s.break_at("price_leg", "km == 0")
            with s.marking():
                job = price_all.remote()
            stop = s.wait(timeout=20)
            time.sleep(8)
            has_ended, seen = bool(hopstep.wait([job], timeout=0)[0]), k.outcome(lambda: stop.eval("km"))
        got = k.outcome(lambda: hopstep.get(job, timeout=20))
        return not has_ended and got == expected, (
            f"undebugged: {expected}; debugged: {got}; the job ended during the pause: {has_ended} (`eval` there gave {seen})")


k.run(main)
