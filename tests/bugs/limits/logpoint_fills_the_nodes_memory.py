"""A logpoint in a busy loop grows the node's heap without bound, and production is ended for memory.

The debugger is on a link of 100 Mbit/s, as a laptop is. One marked task passes a logpoint faster than that. Nothing drops
or slows the lines, which queue in the node (printing is cut at 64 MiB). A `next` in another task waits behind them.
No fault. `--control`: the same link and tasks, and no logpoint.
"""
import threading, time
import _kit as k
import hopstep
from hopstep.debug import Session

LASTS = 50


@hopstep.remote(max_retries=0)
def production():
    table = b"x" * (400 << 20)
    time.sleep(LASTS + 20)
    return len(table)


@hopstep.remote
def search(seconds):
    route, end, best = "Leeds-Hull-" * 40, time.time() + seconds, 0
    while time.time() < end:
        best += 1  # the logpoint
    return best


@hopstep.remote
def inspect_me():
    for turn in range(1000):
        seen = turn


def main():
    line = next(n for n, text in enumerate(open(__file__), 1) if text.rstrip().endswith("# the logpoint"))
    with k.cluster(nodes=1, workers=2, memory="1GiB") as work:
        hopstep.init()
        pid, job = k.pids()["n0"], production.remote()
        with Session(k.slow_way_in(work, 12_500_000)) as s:
            s.break_at("inspect_me")
            if not k.CONTROL:
                s.break_at(f"{k.Path(__file__).name}:{line}", log="{best} {route}")
            with s.marking():
                paused = inspect_me.remote()
                stop = s.wait(timeout=20)
                loop = search.remote(LASTS)
            began, sizes = time.monotonic(), []
            watch = lambda: [(sizes.append(k.kibibytes(pid) >> 10), time.sleep(0.2)) for _ in range(5 * LASTS)]
            threading.Thread(target=k.outcome, args=[watch], daemon=True).start()
            time.sleep(3)
            asked, moved = time.monotonic(), k.outcome(stop.next)
            step = f"a `next` gave {moved if isinstance(moved, str) else 'its stop'} after {time.monotonic() - asked:.1f} s"
            while time.monotonic() < began + (20 if k.CONTROL else LASTS) and not hopstep.wait([job], timeout=0.5)[0]:
                pass
            took, peak = time.monotonic() - began, max(sizes)
            ended = hopstep.wait([job], timeout=0)[0] and k.outcome(lambda: hopstep.get(job))
        return not ended and peak < 300, (
            f"in {took:.0f} s the node's heap reached {peak} MiB (--memory is 1024); {step}; production's task: {ended or 'runs on'}")


k.run(main)
