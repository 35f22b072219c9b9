"""A pause in a saved job blocks a shared production actor, and all its other callers, whose timeouts do not even fire.

A production actor's method waits for a saved job that a catch has stopped. The manual says that such a task runs on, with
`shared_actor`. It stays paused, and an unrelated `get(desk.ping.remote(), timeout=1)` neither returns nor raises.

--control: the method waits for a plain task in place of the saved job. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote
def quote(km):
    return km * 2


@hopstep.remote
class Desk:
    def ping(self):
        return "pong"

    def collect(self, job_id, box):
        return hopstep.get(box[0]) if box else hopstep.job(job_id).result()


def main():
    with cluster():
        hopstep.init()
        desk = Desk.remote()
        hopstep.get(desk.ping.remote())
        with Session() as s:
            s.catch("quote")
            what = (None, [quote.remote(21)]) if CONTROL else (hopstep.submit(quote, 21).id, None)
            need(s.wait(20), "no stop")
            collected = desk.collect.remote(*what)
            time.sleep(0.5)
            ping = Later(lambda: hopstep.get(desk.ping.remote(), timeout=1))
            seen, events = ping.within(15), kinds(s)
        after = ping.within(10), hopstep.get(collected, timeout=10)
        hopstep.shutdown()
        return seen == "pong", f"15 s into the pause, another call of the actor with timeout=1: {seen}; events: {events}; after the detach: {after}"


run(main)
