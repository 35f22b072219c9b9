"""A caught job that is resumed at once stalls for a minute and times out, with nothing paused and two nodes empty.

An actor has reserved most of n1's memory. `quote`, on n1, launches a child with `memory=`. Undebugged, the child moves to
another node within a second. Debugged, it stays on n1 until the detach, or until it may intrude on the actor's reservation
after 60 s. That wait counts against timeouts, `hold=2` does not end it, and no event comes.

--control: no debugger. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote(memory=700 << 20, node="n1")
class Model:
    def ready(self):
        return True


@hopstep.remote(memory=500 << 20)
def solve(km):
    return km * 2


@hopstep.remote(node="n1")
def quote(km):
    return hopstep.get(solve.remote(km), timeout=10)


def main():
    with cluster(3, 2, "--memory", "1G"):
        hopstep.init()
        model = Model.remote()
        hopstep.get(model.ready.remote())
        with contextlib.nullcontext() if CONTROL else Session() as s:
            s and s.catch("quote", hold=2)
            caller = Later(lambda: hopstep.get(quote.remote(21)))
            s and s.wait(20).resume()
            seen, state = caller.within(20), s and (s.stops(), kinds(s))
        hopstep.shutdown()
        return seen == 42, f"production's caller got {seen}, after {caller.took} s; stops and events: {state}"


run(main)
