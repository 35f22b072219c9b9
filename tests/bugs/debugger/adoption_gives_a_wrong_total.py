"""A production job that is safe to repeat returns a wrong total, with no error, if its worker dies while a child is paused.

`order` starts from a clean slate (a named actor of its own, or with --file an emptied file), has three children add to it, and
returns the total. A catch stops one child after its addition. `order`'s worker is killed. The retry makes a new slate, and
adopts the paused child, whose addition went to the old one.

--control: the same kill at the same point, with no debugger (the child sleeps there instead). Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session

FILE = "--file" in sys.argv


@hopstep.remote
class Till:
    def __init__(self):
        self.total = 0

    def add(self, amount):
        self.total += amount
        return self.total


def receipt(amount):
    return f"booked {amount}"


@hopstep.remote(node="n2")
def book(work, amount):
    if FILE:
        note(f"{work}/rows", amount)
    else:
        hopstep.get(hopstep.get_actor("till").add.remote(amount))
    if CONTROL and amount == 100 and not Path(work, "killed").exists():
        Path(work, "there").touch()
        time.sleep(3)
    return receipt(amount)


@hopstep.remote(node="n1")
def order(work):
    note(f"{work}/pids", os.getpid())
    if FILE:
        Path(work, "rows").write_text("")
    else:
        till = Till.options(name="till", get_if_exists=True).remote()
    receipts = [hopstep.get(book.remote(work, amount)) for amount in (1, 100, 10)]
    return receipts, sum(map(int, lines(f"{work}/rows"))) if FILE else hopstep.get(till.add.remote(0))


def main():
    with cluster() as work:
        hopstep.init()
        with contextlib.nullcontext() if CONTROL else Session() as s:
            if not CONTROL:
                s.catch("book", "amount == 100", returns=True)
            ref = order.remote(str(work))
            need(until((work / "there").exists) if CONTROL else s.wait(20), "the child did not get there")
            (work / "killed").touch()
            os.kill(int(lines(work / "pids")[0]), signal.SIGKILL)
            need(until(lambda: len(lines(work / "pids")) == 2), "no retry")
            time.sleep(2)
            events = [] if CONTROL else kinds(s)
        receipts, total = hopstep.get(ref, timeout=30)
        hopstep.shutdown()
        return total == 111, f"the job returned {receipts} and a total of {total} (right: 111); events: {events}"


run(main)
