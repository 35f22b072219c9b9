"""A saved job that only waits for a paused one gets `DeadlineExceededError`, saved for good, if its owner restarts.

`invoice` (deadline=8, never debugged) waits for the saved job `quote`, which a catch has stopped. Its deadline stands still, as
promised. After 10 s its owner, which runs neither task, is killed and restarted. The next owner charges it the whole pause.

--control: no restart. --undebugged: the restart with no debugger, while `quote` takes 4 s. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session

PLAIN = "--undebugged" in sys.argv


@hopstep.remote(node="n2")
def quote(km):
    time.sleep(4 * PLAIN)
    return km * 2


@hopstep.remote(node="n2", deadline=8)
def invoice(job_id):
    return hopstep.job(job_id).result()


def submit(node, *args, key):
    hopstep.shutdown()
    hopstep.init(node=node)
    job = hopstep.submit(*args, key=key)
    hopstep.shutdown()
    return job.id


def main():
    with cluster(5) as work:
        known = nodes()
        with contextlib.nullcontext() if PLAIN else Session(node="n0") as s:
            s and s.catch("quote")
            first = submit("n0", quote, 21, key="quote")
            stop = s and s.wait(20)
            second = submit("n1", invoice, first, key="invoice")
            hopstep.init(node="n0")
            time.sleep(1 if PLAIN else 10)
            need("GetTimeout" in str(outcome(lambda: hopstep.job(second).result(timeout=0))), "it had ended before the fault")
            if not CONTROL:
                signal_node("n1", signal.SIGKILL, known)
                until(lambda: not os.path.exists(f"/proc/{known['n1']['pid']}/cwd"))
                cli("up", "--nodes", 5, "--dir", work.parent / "cluster").check_returncode()
            result = Later(hopstep.job(second).result)
            during = result.within(6)
            need(not s or stop.eval("km") == "21", "the stop has gone")
        got = result.within(20)
        hopstep.shutdown()
        return got == 42, f"while `quote` was still paused: {during}; in the end: {got}"


run(main)
