"""A filter stamps each record with the request id that a
context variable holds, as web services do. Each task or method logs its own request's id, so the two must agree.
Three plain uses get another request's id, or none: four threads that launch at once, 1,500 launches ahead of their
tasks, and an actor's methods. --control: one thread, 500 launches, and tasks in place of methods."""
import contextvars, logging, threading, time
import hopstep
from _kit import CONTROL, cluster, need, run

request, rows, log = contextvars.ContextVar("request", default="none"), [], logging.getLogger("shop")


class Stamp(logging.Filter):
    def filter(self, record):
        record.request = request.get()
        return True


class Audit(logging.Handler):
    def emit(self, record):
        rows.append((record.request, record.getMessage()))


@hopstep.remote
def serve(name, after=None):
    logging.getLogger("shop").warning(name)


@hopstep.remote
class Server:
    def serve(self, name):
        logging.getLogger("shop").warning(name)


def judge(count):
    need(len(rows) == count, f"{len(rows)} of {count} records came")
    wrong = [it for it in rows if it[0] != it[1]]
    rows.clear()
    return len(wrong), count, wrong[:1]


def handle(name, count):
    request.set(name)
    for _ in range(count):
        hopstep.get([serve.remote(name, Order()) for _ in range(20)])


class Order:
    """An argument that takes Python's pickler, in which another thread can get its turn."""
    def __init__(self):
        self.lines = [{"sku": n} for n in range(300)]


def main():
    with cluster(1):
        handler, seen = Audit(), {}
        handler.addFilter(Stamp())
        log.addHandler(handler)
        log.propagate = False

        for turn in range(5):
            threads = [threading.Thread(target=handle, args=(f"r{turn}-{n}", 5)) for n in range(4)]
            for thread in threads:
                thread.start()
                CONTROL and thread.join()
            [it.join() for it in threads]
        seen["threads"] = judge(2000)

        count, gate, refs = 500 if CONTROL else 1500, hopstep.remote(time.sleep).remote(3), []
        for n in range(count):
            request.set(f"r{n}")
            refs.append(serve.remote(f"r{n}", gate))
        hopstep.get(refs)
        seen["batch"] = judge(count)

        request.set("first")
        server = Server.remote()
        for n in range(5):
            request.set(f"r{n}")
            hopstep.get((serve if CONTROL else server.serve).remote(f"r{n}"))
        seen["actor"] = judge(5)
        return not any(it[0] for it in seen.values()), f"(wrong, of, [(stamped, true)]): {seen}"


run(main)
