"""One caught request stalls every other request of a production service, and their timeouts do not fire.

The service hands each price's ref to a shared ledger actor, and each request also asks that actor for a rate. A catch
stops one `price`. The ledger's call waits for it in the client, and so do all the client's later calls, from any thread.
No `shared_actor` comes, though the manual says that a task runs on if an actor with unmarked calls waits for it.

--control: the ref goes inside a list, so that the method itself waits for it. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote
def price(order, rate):
    return order * rate


@hopstep.remote
class Ledger:
    def rate(self):
        return 2

    def record(self, value):
        return hopstep.get(value[0]) if isinstance(value, list) else value


def request(ledger, order):
    ref = price.remote(order, hopstep.get(ledger.rate.remote(), timeout=1))
    ledger.record.remote([ref] if CONTROL else ref)
    return hopstep.get(ref, timeout=1)


def main():
    with cluster():
        hopstep.init()
        ledger = Ledger.remote()
        hopstep.get(ledger.rate.remote())
        need(request(ledger, 1) == 2, "the service")
        with Session() as s:
            s.catch("price", "order == 17")
            caught = Later(lambda: request(ledger, 17))
            until(lambda: "caught" in kinds(s))
            time.sleep(0.5)
            others = [Later(lambda order=order: request(ledger, order)) for order in range(5)]
            until(lambda: all(it.took is not None for it in others), 15)
            seen, events = [it.value for it in others], kinds(s)
        caught.within(10), [it.within(10) for it in others]
        hopstep.shutdown()
        return seen == [0, 2, 4, 6, 8], f"five other requests, with timeouts of 1 s, after up to 15 s: {seen}; events: {events}"


run(main)
