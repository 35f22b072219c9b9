"""A production job that takes 20,000 results one at a time with `wait` fails once a debugger has touched it.

Undebugged it takes about 3 s, and has `timeout=20`. One of its children is caught, and the session detaches at once.
The job then needs about a minute, with its node's loop fully busy, and ends with TaskTimeoutError. No fault.
`--marked`: the job is only marked, with no breakpoint. `--control`: the catch matches nothing.
"""
import sys, time
import _kit as k
import hopstep
from hopstep.debug import Session

WIDTH = 20_000


@hopstep.remote
def price_leg(km):
    return 2 * km


@hopstep.remote(timeout=20, max_retries=0)
def price_all(count):
    rest, total = [price_leg.remote(km) for km in range(count)], 0
    while rest:
        ready, rest = hopstep.wait(rest)
        total += hopstep.get(ready[0])
    return total


def timed(ref):
    began = time.monotonic()
    return k.outcome(lambda: hopstep.get(ref, timeout=60)), time.monotonic() - began


def main():
    with k.cluster(nodes=1, workers=2):
        hopstep.init()
        expected, plain = timed(price_all.remote(WIDTH))
        if expected != WIDTH * (WIDTH - 1) or plain > 8:
            raise k.NoScene(f"undebugged, it gave {expected} in {plain:.1f} s")
        with Session() as s:
            if "--marked" in sys.argv:
                with s.marking():
                    job = price_all.remote(WIDTH)
                time.sleep(0.2)
            else:
                s.catch("price_leg", "km == -1" if k.CONTROL else "km == 0")
                job = price_all.remote(WIDTH)
                if not k.CONTROL:
                    s.wait(timeout=20)
        got, took = timed(job)
        return got == expected, f"undebugged: {expected} in {plain:.1f} s; after the detach: {got} in {took:.1f} s"


k.run(main)
