"""A pause stops the clock of a production actor that waits for it, so production later gets answers by the wrong time.

B7, A20. No fault. A shared actor keeps quotes for 3 s by `time.monotonic()`. One debugged call has it read a paused task's ref.
After the detach it tells production that a quote of 5 s ago is still good. Its clock also stays behind for good: each later deadline
that production gives it as a plain number is late by the pause.
--control: the ref is a top-level argument, so the wait is outside the actor. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote
def price(km):
    return km * 2


@hopstep.remote
class Quotes:
    def __init__(self):
        self.good_until = {}

    def offer(self, name):
        self.good_until[name] = time.monotonic() + 3

    def is_good(self, name):
        return time.monotonic() < self.good_until[name]

    def has_passed(self, deadline):
        return time.monotonic() > deadline

    def total(self, *prices, refs=()):
        return sum([*prices, *hopstep.get(list(refs))])


def main():
    with cluster(2):
        hopstep.init()
        quotes = Quotes.remote()
        hopstep.get(quotes.offer.remote("production's"))
        with Session() as s:
            s.break_at("price")
            with s.marking():
                leg = price.remote(21)
                total = quotes.total.remote(leg) if CONTROL else quotes.total.remote(refs=[leg])
            s.wait(20)
            time.sleep(5)
        need(hopstep.get(total) == 42, "the total is wrong")
        is_good = hopstep.get(quotes.is_good.remote("production's"))
        time.sleep(6)
        has_passed = hopstep.get(quotes.has_passed.remote(time.monotonic() - 2))
        hopstep.shutdown()
        return not is_good and has_passed, f"a quote for 3 s is good after 5 s: {is_good}; 6 s after the detach, a deadline of 2 s ago has passed: {has_passed}"


run(main)
