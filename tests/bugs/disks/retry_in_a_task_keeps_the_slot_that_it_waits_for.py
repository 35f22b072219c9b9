"""A task that retries a failed saved job keeps its slot as it waits for that job's queued children, and hangs for ever if they need it.

An order submits a booking, which fails with its first leg while other legs are queued. The order then calls
submit(if_failed="retry"), or with --retry `job.retry()`. The node has one slot, or with --wide four, all of which a leg takes.
--control has the client do the same.
"""
from _kit import *

SLOTS = 4 if "--wide" in sys.argv else 1
APP = f"""
    import hopstep, os, sys, time

    @hopstep.remote(num_cpus={SLOTS})
    def leg(number, is_broken):
        time.sleep(0.3)
        if is_broken and number == 0:
            raise KeyError("NOK")
        return 10

    def book(key, top):
        is_broken = not os.path.exists(f"{{top}}/{{key}}")
        open(f"{{top}}/{{key}}", "w").close()
        return sum(hopstep.get(ref) for ref in [leg.remote(number, is_broken) for number in range(8)])

    def order(key, top):
        job = hopstep.submit(book, key, top, key=key)
        try:
            return job.result()
        except KeyError:
            return (job.retry() if {"--retry" in sys.argv} else hopstep.submit(book, key, top, key=key, if_failed="retry")).result()

    print(order("order-1", sys.argv[1]) if {CONTROL} else hopstep.get(hopstep.remote(order).remote("order-1", sys.argv[1])))
"""


def main():
    with scratch() as top, Machines(top, 1, workers={"n0": SLOTS}).found() as machines:
        code, out = python(write(top / "app.py", APP), top, cluster=machines.file, timeout=25)
        print(out)
        assert code in (0, None), out
        return code == 0, "the order ended" if code == 0 else "the order, which has 5 s of work, had not ended after 25 s"


run(main)
