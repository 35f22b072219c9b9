"""After a detach, a production actor that awaits the once-paused task has all its sleeps frozen for as long as the pause had lasted.

B7, B4, A20. No fault, no marked work, and no session any more. A catch pauses one production task for 8 s (`--long`: 40 s), and detaches.
While that task finishes, production has its async actor await the ref. Another request's `asyncio.sleep(0.2)` then takes 8 s.
--threads: the same with `max_concurrency` and `time.sleep`. --control: the detach comes at once. Model-made.
"""
from _kit import *
import asyncio
import hopstep
from hopstep.debug import Session

PAUSE = 0 if CONTROL else 40 if "--long" in sys.argv else 8


@hopstep.remote
def price(km):
    time.sleep(1)
    return km * 2


@hopstep.remote
class Desk:
    async def collect(self, refs):
        return await refs[0]

    async def quote(self):
        await asyncio.sleep(0.2)
        return "quoted"


@hopstep.remote(max_concurrency=4)
class ThreadedDesk:
    def collect(self, refs):
        return hopstep.get(refs[0])

    def quote(self):
        time.sleep(0.2)
        return "quoted"


def main():
    with cluster(2):
        hopstep.init()
        desk = (ThreadedDesk if "--threads" in sys.argv else Desk).remote()
        hopstep.get(desk.quote.remote())
        with Session() as s:
            s.catch("price")
            leg = price.remote(21)
            s.wait(20)
            time.sleep(PAUSE)
        collected = desk.collect.remote([leg])
        time.sleep(0.3)
        began, ref = time.monotonic(), desk.quote.remote()
        got = outcome(lambda: hopstep.get(ref, timeout=3))
        hopstep.get(ref)
        took = time.monotonic() - began
        need(hopstep.get(collected) == 42, "the price is wrong")
        hopstep.shutdown()
        return got == "quoted", f"after a pause of {PAUSE} s, an unrelated call of 0.2 s took {took:.1f} s, and its caller got: {got}"


run(main)
