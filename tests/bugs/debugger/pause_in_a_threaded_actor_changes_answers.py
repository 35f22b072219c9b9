"""A pause in one call of an actor with `max_concurrency` decides a race, and lets a late call meet its timeout.

`quick` answers at once and `slow` takes 2 s. Undebugged, `wait` gives `quick` first, and `get([...], timeout=1)` times out.
With `quick` paused for 4 s, `slow` wins and the `get` succeeds. Tasks and async actors get both right.

--control: the same two calls as tasks, with the same pause. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


def lookup():
    return "quick"


def dawdle():
    time.sleep(2)
    return "slow"


@hopstep.remote(max_concurrency=4)
class Carrier:
    def ready(self):
        return True

    def quick(self):
        return lookup()

    def slow(self):
        return dawdle()


@hopstep.remote
def quick():
    return lookup()


@hopstep.remote
def slow():
    return dawdle()


@hopstep.remote
def quote(how):
    carrier = Carrier.remote()
    hopstep.get(carrier.ready.remote())
    refs = [slow.remote(), quick.remote()] if CONTROL else [carrier.slow.remote(), carrier.quick.remote()]
    if how == "race":
        return hopstep.get(hopstep.wait(refs)[0][0])
    try:
        return hopstep.get(refs, timeout=1)
    except hopstep.exceptions.GetTimeoutError:
        return "timed out"


def paused(how):
    with Session() as s:
        s.break_at("lookup")
        with s.marking():
            ref = quote.remote(how)
        s.wait(20)
        time.sleep(4)
    return hopstep.get(ref, timeout=20)


def main():
    with cluster(3, 4):
        hopstep.init()
        plain = [hopstep.get(quote.remote(how), timeout=20) for how in ("race", "timeout")]
        need(plain == ["quick", "timed out"], f"the undebugged runs gave {plain}")
        debugged = [paused("race"), paused("timeout")]
        hopstep.shutdown()
        return debugged == plain, f"undebugged: {plain}; with `quick` paused for 4 s: {debugged}"


run(main)
