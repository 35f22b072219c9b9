"""A paused task that an actor's method launched is started a second time, with no word, when the actor's maker is retried.

`order` makes an actor and calls it, and the method launches `charge`. `charge` is paused, and `order`'s worker is killed.
The retry's `charge`, with the same arguments, neither adopts the paused one nor waits for it.

--control: `order` launches `charge` through a task in place of the actor. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


def confirm():
    return "charged"


@hopstep.remote(node="n2")
def charge(work, order_id):
    note(f"{work}/charges", order_id)
    return confirm()


@hopstep.remote
class Cashier:
    def pay(self, work, order_id):
        return hopstep.get(charge.remote(work, order_id))


@hopstep.remote
def pay(work, order_id):
    return hopstep.get(charge.remote(work, order_id))


@hopstep.remote(node="n1")
def order(work):
    note(f"{work}/pids", os.getpid())
    cashier = Cashier.remote()
    return hopstep.get((pay if CONTROL else cashier.pay).remote(work, "O-17"))


def main():
    with cluster() as work:
        hopstep.init()
        with Session() as s:
            s.break_at("confirm")
            with s.marking():
                ref = order.remote(str(work))
            first = s.wait(20)
            os.kill(int(lines(work / "pids")[0]), signal.SIGKILL)
            need(until(lambda: len(lines(work / "pids")) == 2), "no retry")
            time.sleep(6)
            need(outcome(lambda: first.eval("1")) == "1", "the first stop has gone")
            starts, stops, events = len(lines(work / "charges")), len(s.stops()), kinds(s)
        got = outcome(lambda: hopstep.get(ref, timeout=30))
        hopstep.shutdown()
        return starts == 1, f"while the first `charge` was paused it had begun {starts} time(s), with {stops} stop(s) shown; events: {events}; result: {got}"


run(main)
