"""A production job that was caught, resumed and detached loses its `max_retries=0` children to a machine that was
already dead when they were launched. Undebugged, such tasks go elsewhere at no cost, and the job succeeds.

The session has ended before the machine is lost and before any child is launched. --kill: SIGKILL in place of SIGSTOP.
--timeout: the children have the default retries, and the parent waits 2 s. They get no backup attempt, so that times out.
--control: no debugger. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session

TIMEOUT = "--timeout" in sys.argv


@hopstep.remote(max_retries=3 * TIMEOUT, scheduling_strategy="SPREAD")
def charge(i):
    return i


@hopstep.remote(node="n0")
def batch(work):
    while not os.path.exists(f"{work}/go"):
        time.sleep(0.005)
    refs = [charge.remote(i) for i in range(24)]
    if TIMEOUT:
        hopstep.wait(refs, num_returns=24, timeout=2)
    return [outcome(lambda: hopstep.get(ref, timeout=0 if TIMEOUT else None)) for ref in refs]


def main():
    with cluster(4) as work:
        hopstep.init(node="n0")
        known = nodes()
        hopstep.get([charge.options(node=name).remote(0) for name in known])
        with contextlib.nullcontext() if CONTROL else Session(node="n0") as s:
            if not CONTROL:
                s.catch("batch")
            ref = batch.remote(str(work))
            if not CONTROL:
                s.wait(20).resume()
        time.sleep(3)
        signal_node("n3", signal.SIGKILL if "--kill" in sys.argv else signal.SIGSTOP, known)
        try:
            (work / "go").touch()
            got = hopstep.get(ref, timeout=40)
        finally:
            outcome(lambda: signal_node("n3", signal.SIGKILL, known))
        hopstep.shutdown()
        failed = [it for it in got if isinstance(it, str)]
        return not failed, f"{len(failed)} of 24 children failed {failed[:1]}"


run(main)
