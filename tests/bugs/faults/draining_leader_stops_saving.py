"""Over slow links, a draining voter that wins the election after the leader's death keeps saving stopped for 20 s and more.

S10, O8. Three nodes. One drains, and waits for a long task. The leader is killed, and the other two are a majority. It takes
the election that the draining node wins, so the script kills up to four leaders, one at a time, and can take two minutes.
--round-trip MS sets the links (200). Needs root and /dev/net/tun. --control: no drain. Model-made.
"""
from _kit import *
import hopstep

ROUND_TRIP = int(sys.argv[sys.argv.index("--round-trip") + 1]) if "--round-trip" in sys.argv else 200


@hopstep.remote
def price(km):
    return km * 2


@hopstep.remote
def slow(log):
    note(log, "begun")
    time.sleep(300)


def main():
    with Machines(3, delay=ROUND_TRIP / 2) as machines:
        hopstep.init()
        ref = slow.options(node="n0").remote(machines.work / "log")
        need(until(lambda: lines(machines.work / "log"), 20), "no task")
        CONTROL or machines.spawn("drain", "office", HOPSTEP, "drain", "n0")
        turns = []
        for _ in range(4):
            victim = need(until(lambda: (it := status()["leader"]) and (CONTROL or it != "n0") and it, 20), "no other leader")
            time.sleep(2)
            machines.signal(victim, signal.SIGKILL)
            machines.processes[victim].wait()
            saved = Later(lambda: hopstep.submit(price, 21).result())
            winner = until(lambda: (it := status()["leader"]) != victim and it, 10)
            got = saved.within(20)
            turns.append(f"{victim} killed, {winner} elected: {saved.took or 'over 20'} s")
            if got != 42:
                return False, f"a job was not saved ({got}): " + "; ".join(turns)
            machines.start(victim)
            need(until(machines.whole, 30), "the node did not come back")
        return True, "; ".join(turns)


run(main, 170)
