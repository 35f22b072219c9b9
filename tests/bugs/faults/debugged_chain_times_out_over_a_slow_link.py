"""Over links with delay, a debugged chain of dependent tasks takes twice as long, and misses a timeout that it meets undebugged.

B4, D36. No fault, no breakpoint and no pause. Each task that takes a debugged result first makes a round trip to that result's
owner, and no timeout or deadline leaves that out. The links have 20 ms each way. Needs root and /dev/net/tun.
--deadline, --get: those limits in place of `timeout`. --control: the same job, not marked. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session

LIMIT = "deadline" if "--deadline" in sys.argv else "timeout"


@hopstep.remote(node="n1")
def add_leg(total):
    return total + 1


@hopstep.remote(node="n0", max_retries=0)
def route(legs):
    total = 0
    for _ in range(legs):
        total = add_leg.remote(total)
    return hopstep.get(total)


def main():
    with Machines(3) as machines:
        machines.delay(20)
        hopstep.init()
        hopstep.get(route.remote(2))
        began = time.monotonic()
        hopstep.get(route.remote(100))
        plain = time.monotonic() - began
        limit = round(plain * 1.5, 1)
        with Session() as s, contextlib.nullcontext() if CONTROL else s.marking():
            hopstep.get(route.remote(2))
            if "--get" in sys.argv:
                got = outcome(lambda: hopstep.get(route.remote(100), timeout=limit))
            else:
                got = outcome(lambda: hopstep.get(route.options(**{LIMIT: limit}).remote(100)))
        hopstep.shutdown()
        return got == 100, f"undebugged it took {plain:.1f} s; with a limit of {limit} s it gave {got}"


run(main)
