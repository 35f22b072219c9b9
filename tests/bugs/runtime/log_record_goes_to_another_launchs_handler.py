"""Each order is launched with
a handler of its own attached, to collect that order's log. A record names its handler only by logger, class and
position, so all the orders' records go to the handler that was attached last.
--control: each task is awaited before its handler is taken off."""
import io, logging, time
import hopstep
from _kit import CONTROL, cluster, run


@hopstep.remote
def price(order):
    time.sleep(0.5)
    logging.getLogger("shop").warning("priced %s", order)


def main():
    with cluster(1):
        log, logs, refs = logging.getLogger("shop"), {}, []
        log.propagate = False
        for order in ("alice", "bob", "carol"):
            log.addHandler(handler := logging.StreamHandler(logs.setdefault(order, io.StringIO())))
            refs.append(price.remote(order))
            if CONTROL:
                hopstep.get(refs)
            log.removeHandler(handler)
        hopstep.get(refs)
        seen = {order: sorted(text.getvalue().splitlines()) for order, text in logs.items()}
        return all(lines == [f"priced {order}"] for order, lines in seen.items()), f"each order's log: {seen}"


run(main)
