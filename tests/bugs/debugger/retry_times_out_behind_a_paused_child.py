"""A production task times out while its `submit(if_failed="retry")` waits for a paused task.

A saved job fails, and leaves a short child, which a catch has stopped. The retry first waits for the old job's tasks.
That wait is on a pause, but it counts against the submitter's `timeout`.

--control: no debugger. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote
def rate():
    return 2


@hopstep.remote(max_retries=0)
def quote(work):
    ref = rate.remote()
    if not os.path.exists(f"{work}/mended"):
        time.sleep(1)
        raise ConnectionError("a passing fault")
    return 21 * hopstep.get(ref)


@hopstep.remote(timeout=3, max_retries=0)
def order(work):
    return hopstep.submit(quote, work, key="O-17", if_failed="retry").result()


def main():
    with cluster() as work:
        hopstep.init()
        with contextlib.nullcontext() if CONTROL else Session() as s:
            s and s.catch("rate")
            job = hopstep.submit(quote, str(work), key="O-17")
            s and s.wait(20)
            need("ConnectionError" in outcome(job.result), "the job did not fail")
            (work / "mended").touch()
            caller = Later(lambda: hopstep.get(order.remote(str(work))))
            caller.within(7)
        got = caller.within(20)
        hopstep.shutdown()
        return got == 42, f"the task that retries the job gave {got}"


run(main)
