"""After a private actor restarts, a breakpoint kills a live task whose ref the actor had returned. Its holder gets `ObjectLostError`.

`Dispatcher.start` launches `ship` and returns its ref, which "outlives the actor's node too". The actor's process is killed
(or, with --drain, its node is drained), and it restarts. `ship` then comes to a breakpoint. No stop is shown: it is ended midway
as "replaced work", and is not retried, though it has three retries.

--control: the same, with the same marking, but no breakpoint. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


def label(order):
    return f"shipped {order}"


@hopstep.remote(node="n2")
def ship(work, order):
    note(f"{work}/log", "begun")
    while not os.path.exists(f"{work}/go"):
        time.sleep(0.02)
    text = label(order)
    note(f"{work}/log", "done")
    return text


@hopstep.remote(max_restarts=1, node="n1")
class Dispatcher:
    def pid(self):
        return os.getpid()

    def start(self, work, order):
        return ship.remote(work, order)


def main():
    with cluster(4) as work:
        hopstep.init(node="n0")
        with Session(node="n0") as s:
            CONTROL or s.break_at("label")
            with s.marking():
                dispatcher = Dispatcher.remote()
                pid = hopstep.get(dispatcher.pid.remote())
                ref = hopstep.get(dispatcher.start.remote(str(work), "O-17"))
                need(until(lambda: lines(work / "log")), "ship did not begin")
                drain = Later(lambda: cli("drain", "n1")) if "--drain" in sys.argv else os.kill(pid, signal.SIGKILL)
                need(until(lambda: isinstance(now := outcome(lambda: hopstep.get(dispatcher.pid.remote())), int) and now != pid), "no restart")
            (work / "go").touch()
            stop = outcome(lambda: s.wait(3).function)
            events = kinds(s)
        got = outcome(lambda: hopstep.get(ref, timeout=20))
        drain and drain.within(20)
        hopstep.shutdown()
        return got == "shipped O-17", f"get gave {got}; ship's log: {lines(work / 'log')}; stop: {stop}; events: {events}"


run(main)
