"""An actor that a task has made sends its records by way of that
task's node, but its results straight to the caller. So `get` returns before the client's handler has the records.
If that node then stalls for 2 s and the script ends, they are lost with no word. --control: the client makes the actor."""
import logging, time
import hopstep
from _kit import CONTROL, cluster, run

rows = []


class Audit(logging.Handler):
    def emit(self, record):
        rows.append(record.getMessage())


@hopstep.remote(node="n2")
class Clerk:
    def book(self):
        for number in range(20):
            logging.getLogger("audit").warning("booked %s", number)


@hopstep.remote(node="n1")
def hire():
    return Clerk.remote()


def main():
    with cluster(3) as nodes:
        hopstep.init(node="n2")
        log = logging.getLogger("audit")
        log.addHandler(Audit())
        log.propagate = False
        clerk, late = Clerk.remote() if CONTROL else hopstep.get(hire.remote()), 0
        for _ in range(100):
            hopstep.get(clerk.book.remote())
            late += len(rows) < 20
            time.sleep(0.05)
            rows.clear()
        nodes.freeze("n1")
        hopstep.get(clerk.book.remote(), timeout=10)
        hopstep.shutdown()
        nodes.thaw("n1")
        time.sleep(1)
        return not late and len(rows) == 20, (f"with no fault, {late} of 100 results came before their records; "
                                              f"beside a stall, {len(rows)} of 20 records ever came")


run(main)
