"""A private queue's `get(timeout=)` raises `Empty` in a pause, if the producer waits for the paused task as an argument.

--control: the producer has begun, and waits for the same task in a `get`. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session
from hopstep.util.queue import Queue


@hopstep.remote
def price():
    return 42


@hopstep.remote
def produce(queue, value):
    queue.put(hopstep.get(value[0]) if CONTROL else value)


@hopstep.remote
def pipeline():
    queue = Queue()
    queue.size()
    ref = price.remote()
    produce.remote(queue, [ref] if CONTROL else ref)
    return outcome(lambda: queue.get(timeout=2))


def main():
    with cluster():
        hopstep.init()
        need(hopstep.get(pipeline.remote(), timeout=20) == 42, "the undebugged run")
        with Session() as s:
            s.break_at("price")
            with s.marking():
                ref = pipeline.remote()
            s.wait(20)
            time.sleep(5)
        got = hopstep.get(ref, timeout=20)
        hopstep.shutdown()
        return got == 42, f"undebugged: 42; with `price` paused for 5 s: {got}"


run(main)
