"""A saved job that was submitted under the debugger cannot read its own stored argument while its submitter is suspended.

S1, B4, R11. The job takes a finished task's ref inside a list, and the session has detached before the client is suspended.
The job's `get(timeout=0)` still asks that client whether a step follows the ref, and blocks until the job's `timeout` ends it.
--kill: the client is killed. --control: the same with no marking. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote
def price(km):
    return km * 2


@hopstep.remote(timeout=6, max_retries=0)
def invoice(prices, log):
    note(log, "begun")
    while "go" not in lines(log):
        time.sleep(0.05)
    return sum(hopstep.get(prices, timeout=0 if "--poll" in sys.argv else None))


def submitter(log):
    with Session() as s, contextlib.nullcontext() if CONTROL else s.marking():
        hopstep.submit(invoice, [price.remote(21)], log, key="invoice")
        until(lambda: lines(log))
    note(log, "detached")
    time.sleep(60)


def main():
    with cluster(3) as work:
        log = work / "log"
        client = subprocess.Popen([sys.executable, *sys.argv, "--submitter", log])
        try:
            need(until(lambda: "detached" in lines(log), 30), "the job did not start")
            client.send_signal(signal.SIGKILL if "--kill" in sys.argv else signal.SIGSTOP)
            time.sleep(0.2)
            note(log, "go")
            got = outcome(lambda: hopstep.job(key="invoice").result(30))
        finally:
            client.kill()
            client.wait()
        hopstep.shutdown()
        return got == 42, f"the saved result is {got}"


submitter(sys.argv[-1]) if "--submitter" in sys.argv else run(main)
