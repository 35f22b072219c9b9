"""A saved job that a debugger once attached to, and left with no stop, runs twice when its owner is later lost.

Undebugged, the next owner takes the running task over, and it runs once. docs/saved-jobs.md admits the restart "if a debugger
has touched it". It holds for the task's whole life, long after the session's end, and with `max_retries=0`.

--control: no attach. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote(node="n2", max_retries=0)
def charge(work):
    note(f"{work}/charges", "charged")
    until(lambda: os.path.exists(f"{work}/go"), 60)
    return len(lines(f"{work}/charges"))


def main():
    with cluster() as work:
        hopstep.init(node="n1")
        job = hopstep.submit(charge, str(work)).id
        hopstep.shutdown()
        hopstep.init(node="n0")
        need(until(lambda: lines(work / "charges")), "the job did not begin")
        if not CONTROL:
            with Session(node="n0") as s:
                s.attach(job)
        time.sleep(3)
        signal_node("n1", signal.SIGKILL)
        time.sleep(7)
        (work / "go").touch()
        got = hopstep.job(job).result(timeout=30)
        hopstep.shutdown()
        return got == 1, f"the job's saved result says that it charged {got} time(s)"


run(main)
