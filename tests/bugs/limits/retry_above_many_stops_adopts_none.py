"""When the parent of many paused tasks is lost, the debugger hangs, adopts none, and they run twice.

A marked job has 40,000 children, of which 800 are paused (the limit is 1,000). The parent's node is killed. Its retry
should adopt them. The debugger's thread compares every launch with every stop, and answers nobody meanwhile.
The engineer detaches 35 s after the kill, and the retry then runs those calls again.
`--control`: the same job and kill, with 8 paused.
"""
import collections, os, signal, time
import _kit as k
import hopstep
from hopstep.debug import Session

WIDTH, EVERY, STOPS = 40_000, 50, 8 if k.CONTROL else 800


@hopstep.remote
def price_leg(km, folder):
    if km % EVERY == 0 and km < STOPS * EVERY:
        with open(f"{folder}/starts", "a") as starts:
            starts.write(f"{km}\n")
        km += 0  # the breakpoint
    return km


@hopstep.remote(node="n1")
def price_all(folder):
    elsewhere = price_leg.options(node="n2")
    return sum(hopstep.get([(price_leg if km % EVERY else elsewhere).remote(km, folder) for km in range(WIDTH)]))


def main():
    line = next(n for n, text in enumerate(open(__file__), 1) if text.rstrip().endswith("# the breakpoint"))
    with k.cluster(nodes=3, workers=2, memory="12GiB") as work:
        hopstep.init(node="n0")
        with Session(node="n0") as s:
            s.break_at(f"{k.Path(__file__).name}:{line}")
            with s.marking():
                job = price_all.remote(str(work))
            if not k.until(lambda: len(s.stops()) == STOPS, 40):
                raise k.NoScene(f"only {len(s.stops())} tasks stopped")
            stop = s.stops()[0]
            time.sleep(3)
            os.killpg(k.pids()["n1"], signal.SIGKILL)
            slowest, end = 0, time.monotonic() + 30
            while time.monotonic() < end:
                time.sleep(1)
                asked, seen = time.monotonic(), k.outcome(lambda: stop.eval("km % 50"))
                slowest = max(slowest, time.monotonic() - asked)
            time.sleep(5)
            still, events = k.outcome(lambda: len(s.stops())), k.outcome(lambda: s.events())
            events = events if isinstance(events, str) else dict(collections.Counter(it.kind for it in events))
        total = k.outcome(lambda: hopstep.get(job, timeout=30))
        twice = sum(count > 1 for count in collections.Counter((work / "starts").read_text().split()).values())
        return (seen, still, twice, total) == ("0", STOPS, 0, sum(range(WIDTH))) and slowest < 5, (
            f"the slowest `eval` took {slowest:.1f} s, and the last gave {seen}; still paused, of {STOPS}: {still}; "
            f"paused tasks that started twice: {twice}; events: {events}; the job's result: {total}")


k.run(main, 195)
