"""When a retry adopts a paused task, its first ref is lost for everyone who was given it, and their jobs fail.

`order` (retry_exceptions) launches `price`, puts the ref in a production queue, and raises once. Undebugged, the consumer reads a
value for each entry, as a parent that raises leaves its children running. With `price` paused, the first entry fails,
and so does the consumer, which is an unmarked job.

--ledger: the first attempt gives the ref to an actor's method, once. That call is dropped, and the job succeeds.
--control: `price` sleeps where it would be paused, with no debugger. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session
from hopstep.util.queue import Queue

LEDGER = "--ledger" in sys.argv


@hopstep.remote
class Ledger:
    def __init__(self):
        self.rows = []

    def record(self, value):
        self.rows.append(value)

    def read(self):
        return self.rows


def total(km):
    return km * 2


@hopstep.remote
def price(km):
    time.sleep(3 * CONTROL)
    return total(km)


@hopstep.remote(retry_exceptions=True)
def order(queue, work):
    ref = price.remote(21)
    if not LEDGER:
        queue.put([ref])
    elif hopstep.current().attempt == 1:
        queue.record.remote(ref)
    if hopstep.current().attempt == 1:
        until(lambda: os.path.exists(f"{work}/go"), 30)
        raise ConnectionError("a passing fault")
    return hopstep.get(ref)


@hopstep.remote(max_retries=0)
def consumer(queue):
    return [outcome(lambda: hopstep.get(queue.get()[0])) for _ in range(2)]


def main():
    with cluster() as work:
        hopstep.init()
        queue = Ledger.remote() if LEDGER else Queue()
        with contextlib.nullcontext() if CONTROL else Session() as s:
            s and s.catch("price")
            ref = order.remote(queue, str(work))
            s and s.wait(20)
            (work / "go").touch()
            time.sleep(2)
            events = s and kinds(s)
        value = hopstep.get(ref, timeout=20)
        time.sleep(1)
        seen = outcome(lambda: hopstep.get(queue.read.remote() if LEDGER else consumer.remote(queue), timeout=20))
        hopstep.shutdown()
        reader, right = ("the ledger", [42]) if LEDGER else ("the queue's consumer", [42, 42])
        return (value, seen) == (42, right), f"order gave {value}, and {reader} {seen} (right: {right}); events: {events}"


run(main)
