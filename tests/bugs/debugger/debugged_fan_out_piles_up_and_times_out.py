"""A caught job that is resumed at once times out, as its children queue on one node while others are idle.

`quote` runs six children of 2 s on six free slots, with `timeout=3.5`. Undebugged, any that queue move to a free slot. Debugged,
they stay where they were sent, and that wait counts. Nothing is paused meanwhile. It tries five jobs.

--control: no debugger. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote
def leg():
    time.sleep(2)
    return hopstep.current().node


@hopstep.remote
def quote():
    refs = [leg.remote() for _ in range(6)]
    in_time = len(hopstep.wait(refs, num_returns=6, timeout=3.5)[0])
    return in_time, sorted(hopstep.get(refs))


def once():
    with contextlib.nullcontext() if CONTROL else Session() as s:
        s and s.catch("quote")
        ref = quote.remote()
        s and s.wait(20).resume()
        return hopstep.get(ref, timeout=30)


def main():
    with cluster(3, 2):
        hopstep.init()
        need(hopstep.get(quote.remote(), timeout=30)[0] == 6, "the undebugged run")
        late = [it for it in [once() for _ in range(5)] if it[0] < 6]
        hopstep.shutdown()
        return not late, f"{len(late)} of 5 jobs missed their timeout; (children in time, their nodes): {late[:3]}"


run(main)
