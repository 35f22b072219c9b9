"""A task takes a seat from an actor, and gives it back in `finally`. After a cancel or a timeout the
`finally` block runs, but `.remote()` raises KeyboardInterrupt there and sends nothing, so the seat is never returned.
The caller sees only the cancel or the timeout. --control: the task ends by its own exception."""
import time
import hopstep
from _kit import CONTROL, cluster, need, outcome, run, until


@hopstep.remote
class Seats:
    taken = 0

    def change(self, by):
        self.taken += by
        return self.taken


@hopstep.remote(max_retries=0)
def work(seats, raises, note):
    hopstep.get(seats.change.remote(1))
    try:
        time.sleep(1 if raises else 30)
        raise ValueError("its own")
    finally:
        note.write_text("entered")
        seats.change.remote(-1)
        note.write_text("finished")


def main():
    with cluster(1) as nodes:
        seen = {}
        for how in ("cancel", "timeout"):
            seats, note = Seats.remote(), nodes.work / how
            taken = lambda: hopstep.get(seats.change.remote(0))
            ref = work.options(timeout=2 if how == "timeout" else None).remote(seats, CONTROL, note)
            need(until(taken), "no seat was taken")
            if how == "cancel" and not CONTROL:
                hopstep.cancel(ref)
            outcome(lambda: hopstep.get(ref, timeout=20))
            until(lambda: not taken(), 7)
            need(note.exists(), "the finally block never began")
            seen[how] = taken(), note.read_text()
        return all(it[0] == 0 for it in seen.values()), f"(seats still taken, the finally block): {seen}"


run(main)
