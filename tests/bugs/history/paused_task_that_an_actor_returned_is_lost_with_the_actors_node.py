"""A paused task is never declared failed, even if its ancestors' machines die, and a debugged job has the undebugged result.

A private actor's method launches a task on n1 and returns its ref, which the client holds. The task is paused at a breakpoint. The ACTOR's
machine is lost. The session says `retrying` and `breakpoints_kept`, but the client's `get` raises ObjectLostError during the pause, and the task
never does its work, after the detach either.

--control is the same with no debugger: the task sleeps in place of the pause, and the client gets its value.
--marked has the session but no breakpoint.
--crash loses no machine: only the actor's process ends, and the breakpoint is in a child that the task launches after that. Model-made.
"""
from _kit import *

import hopstep
from hopstep import debug

CRASH = "--crash" in sys.argv
PAUSES = not CONTROL and "--marked" not in sys.argv and not CRASH


@hopstep.remote
def price():
    return 70


@hopstep.remote(node="n1")
def book(path, nap):
    time.sleep(nap)
    CRASH and hopstep.get(price.remote())
    with open(path, "a") as file:
        file.write("booked\n")
    return "booked"


@hopstep.remote(node="n3", max_restarts=-1)
class Front:
    def start(self, path, nap):
        return book.remote(path, nap)


def main():
    cluster = Cluster(**{f"n{index}": [] for index in range(5)})
    hopstep.init(node="n2")
    path, session = str(cluster.work / "bookings"), None if CONTROL else debug.Session(node="n2")
    PAUSES and session.break_at("book")
    CRASH and session and session.break_at("price")
    with contextlib.nullcontext() if CONTROL else session.marking():
        front = Front.remote()
        ref = hopstep.get(front.start.remote(path, 0 if PAUSES else 6), timeout=30)
    need(not PAUSES or session.wait(20).node == "n1", "no stop on n1")
    time.sleep(2)
    hopstep.kill(front, no_restart=False) if CRASH else cluster.kill("n3")
    time.sleep(8)
    early = PAUSES and hopstep.wait([ref], timeout=0)[0]
    if session:
        print("stops:", session.stops(), "\nevents:", [(it.kind, it.detail) for it in session.events()])
        session.detach()
    got = outcome(lambda: hopstep.get(ref, timeout=30))
    time.sleep(2)
    return got == "booked", f"the client got {got!r}{', during the pause' * bool(early)}, and the task's file has {lines(path)}"


run(main)
