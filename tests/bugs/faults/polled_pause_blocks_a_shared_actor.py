"""A production actor that polls a paused task's ref does not release it, so all its other callers time out.

A20, B7. No fault. A catch takes one production task, whose ref production hands to its actor. The method polls with `timeout=0`.
--control: it polls with `timeout=0.05`, and the task runs on with `shared_actor`. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote
def price(km):
    return km * 2


@hopstep.remote
class Desk:
    def collect(self, refs, timeout):
        while not hopstep.wait(refs, timeout=timeout)[0]:
            time.sleep(0.01)
        return hopstep.get(refs)

    def ping(self):
        return "pong"


def main():
    with cluster(2):
        hopstep.init()
        desk = Desk.remote()
        hopstep.get(desk.ping.remote())
        with Session() as s:
            s.catch("price")
            leg = price.remote(21)
            s.wait(20)
            collected = desk.collect.remote([leg], 0.05 if CONTROL else 0)
            time.sleep(1)
            got = Later(lambda: hopstep.get(desk.ping.remote(), timeout=3)).within(6)
            events = kinds(s)
        need(hopstep.get(collected) == [42], "the price is wrong")
        hopstep.shutdown()
        return got == "pong", f"another request's call gave: {got}; events: {events}"


run(main)
