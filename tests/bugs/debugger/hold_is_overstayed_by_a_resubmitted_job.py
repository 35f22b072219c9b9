"""With `hold=1`, production's caller waits 6 s if the caught saved job's submitter was retried.

The retry's second job waits for the pause, and then 5 s more, though the hold has detached the first job, which has ended.

--frozen: the debugger is then frozen too, and the caller waits until its session expires. --control: the submitter's worker is not killed. Model-made.
"""
from _kit import *
import hopstep


@hopstep.remote
def quote(km):
    return km * 2


@hopstep.remote
def order(work):
    note(f"{work}/pids", os.getpid())
    return hopstep.submit(quote, 21).result()


DEBUGGER = """
import time
from hopstep.debug import Session
s = Session()
s.catch("quote", hold=1)
print(flush=True)
s.wait(20)
print(flush=True)
time.sleep(60)
"""


def main():
    with cluster() as work:
        hopstep.init()
        debugger = subprocess.Popen([sys.executable, "-c", DEBUGGER], stdout=subprocess.PIPE)
        try:
            need(debugger.stdout.readline(), "no catch")
            caller = Later(lambda: hopstep.get(order.remote(str(work))))
            need(debugger.stdout.readline(), "no stop")
            CONTROL or os.kill(int(lines(work / "pids")[0]), signal.SIGKILL)
            if "--frozen" in sys.argv:
                time.sleep(0.5)
                debugger.send_signal(signal.SIGSTOP)
            need(caller.within(40) == 42, f"the job gave {caller.value}")
        finally:
            debugger.kill()
            debugger.wait()
        hopstep.shutdown()
        return caller.took < 4, f"with hold=1, production's caller waited {caller.took} s"


run(main)
