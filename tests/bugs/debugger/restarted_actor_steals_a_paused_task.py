"""A paused task's ref fails with `ObjectLostError`, as a restarted actor's next, unrelated call adopts the task.

`Dispatcher.start` launches `ship` and returns its ref. `ship` is paused, and the actor's process is killed and restarts.
A new call of `start`, which is no retry, has the same argument. It takes the paused task over, so two calls make one
shipment, and the first caller's ref is lost.

--control: the same, but `ship` sleeps where it would be paused. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


def label(item):
    return f"shipped {item}"


@hopstep.remote(node="n2")
def ship(work, item):
    note(f"{work}/log", item)
    time.sleep(4 * CONTROL)
    return label(item)


@hopstep.remote(max_restarts=1, node="n1")
class Dispatcher:
    def pid(self):
        return os.getpid()

    def start(self, work, item):
        return ship.remote(work, item)


def main():
    with cluster() as work:
        hopstep.init()
        with Session() as s:
            CONTROL or s.break_at("label", temporary=True)
            with s.marking():
                dispatcher = Dispatcher.remote()
                pid = hopstep.get(dispatcher.pid.remote())
                first = hopstep.get(dispatcher.start.remote(str(work), "a pallet"))
                need(until(lambda: lines(work / "log")) if CONTROL else s.wait(20), "no stop")
                os.kill(pid, signal.SIGKILL)
                need(until(lambda: isinstance(now := outcome(lambda: hopstep.get(dispatcher.pid.remote())), int) and now != pid), "no restart")
                second = hopstep.get(dispatcher.start.remote(str(work), "a pallet"))
            waiter = Later(lambda: hopstep.get(first))
            during, events = waiter.within(3), kinds(s)
        got = [waiter.within(20), outcome(lambda: hopstep.get(second, timeout=20))]
        hopstep.shutdown()
        ok = got == ["shipped a pallet"] * 2 and len(lines(work / "log")) == 2
        return ok, f"the first ref during the pause: {during}; in the end the two calls gave {got}, with {len(lines(work / 'log'))} shipment(s); events: {events}"


run(main)
