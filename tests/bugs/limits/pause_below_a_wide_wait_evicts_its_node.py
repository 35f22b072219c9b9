"""One pause below a single `wait` on many refs gets a node evicted, and the paused task runs again.

A job launches 40,000 short children, and calls `wait(refs)` once. Undebugged it takes about a second. A breakpoint
stops its first child. Each other child's result now makes the node sort all 40,000 again, so its loop stands still for
over 13 s. No fault. `--control`: the same job and the same pause, with `get(refs)` alone in place of the `wait`.
"""
import time
import _kit as k
import hopstep
from hopstep.debug import Session

WIDTH, PAUSE = 40_000, 60


@hopstep.remote
def price_leg(km, folder):
    if km == 0:
        with open(f"{folder}/starts", "a") as starts:
            starts.write("x")
        time.sleep(0.01)  # the breakpoint
    return 2 * km


@hopstep.remote(node="n1")
def price_all(count, folder, waits):
    first = price_leg.options(node="n1").remote(0, folder)
    refs = [first, *(price_leg.remote(km, folder) for km in range(1, count))]
    if waits:
        hopstep.wait(refs)
    return sum(hopstep.get(refs))


@hopstep.remote(node="n1")
class Till:
    def ring(self):
        return "alive"


def main():
    line = next(n for n, text in enumerate(open(__file__), 1) if text.rstrip().endswith("# the breakpoint"))
    with k.cluster(nodes=3, workers=2) as work:
        hopstep.init(node="n0")
        began = time.monotonic()
        hopstep.get(price_all.remote(WIDTH, work, True), timeout=30)
        plain, till = time.monotonic() - began, Till.remote()
        hopstep.get(till.ring.remote())
        (work / "starts").unlink()
        with Session(node="n0") as s:
            s.break_at(f"{k.Path(__file__).name}:{line}")
            with s.marking():
                job = price_all.remote(WIDTH, work, not k.CONTROL)
            stop, began = s.wait(timeout=20), time.monotonic()
            k.until(lambda: k.log_lines("evicted n"), PAUSE / 3 if k.CONTROL else PAUSE)
            paused = time.monotonic() - began
            time.sleep(3)
            seen = k.outcome(lambda: stop.eval("km"))
            evictions = [text.partition("eviction: ")[2] for text in k.log_lines("evicted n")]
            starts, kinds = len((work / "starts").read_text()), sorted({it.kind for it in s.events()})
            actor = k.outcome(lambda: hopstep.get(till.ring.remote(), timeout=5))
        return not evictions and (seen, starts, actor) == ("0", 1, "alive"), (
            f"undebugged the job took {plain:.1f} s; {paused:.0f} s into the pause, evictions: {evictions}; the paused task has "
            f"started {starts} times; `eval` at its stop: {seen}; events: {kinds}; production's actor: {actor}")


k.run(main)
