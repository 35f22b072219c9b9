"""One engineer's pause blocks a shared actor for the production job that another has caught and resumed, whatever its `hold`.

A20, B7, H1. No fault. The first session's own call has the actor wait for its paused task. The second catches a production
request with `hold=1`, and resumes it. That request then hangs in the actor's mailbox, and its caller's timeout never fires.
--control: the second session detaches, and the first's task then runs on with `shared_actor`. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote
def price(km):
    return km * 2


@hopstep.remote
class Desk:
    def collect(self, refs):
        return hopstep.get(refs)

    def ping(self):
        return "pong"


@hopstep.remote
def request(desk):
    return hopstep.get(desk.ping.remote())


def main():
    with cluster(2):
        hopstep.init()
        desk = Desk.remote()
        hopstep.get(desk.ping.remote())
        with Session() as first, Session() as second:
            first.break_at("price")
            with first.marking():
                collected = desk.collect.remote([price.remote(21)])
            first.wait(20)
            second.catch("request", hold=1)
            ref = request.remote(desk)
            stop = second.wait(20)
            second.detach() if CONTROL else stop.resume()
            got = Later(lambda: hopstep.get(ref, timeout=3)).within(10)
            events = kinds(first)
        need(hopstep.get(collected) == [42], "the price is wrong")
        hopstep.shutdown()
        return got == "pong", f"10 s after its resume, the production request gave: {got}; the first session's events: {events}"


run(main)
