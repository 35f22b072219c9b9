"""After a power cut, a cluster whose links have a long round trip never forms again, though every voter is back with its disk.

S5, S17. The cluster starts and saves a job over these links. All nodes are then killed and started again. Each says that the others
do not answer, and offers the token that accepts data loss. --round-trip MS sets the links (300). Needs root and /dev/net/tun.
--control: links of 100 ms. Model-made.
"""
from _kit import *
import hopstep

ROUND_TRIP = 100 if CONTROL else int(sys.argv[sys.argv.index("--round-trip") + 1]) if "--round-trip" in sys.argv else 300


@hopstep.remote
def price(km):
    return km * 2


def main():
    with Machines(3, delay=ROUND_TRIP / 2) as machines:
        need(hopstep.submit(price, 21, key="price").result(20) == 42, "the job was not saved")
        hopstep.shutdown()
        for name in machines.names:
            machines.signal(name, signal.SIGKILL)
        for name in machines.names:
            machines.processes[name].wait()
            machines.start(name)
        began = time.monotonic()
        if not until(machines.whole, 30):
            warning = [it for it in lines(machines.top / "n0.log") if "WARN" in it][-1:]
            return False, f"with {ROUND_TRIP} ms round trips there is no cluster after {time.monotonic() - began:.0f} s: {str(warning)[:220]}"
        took = time.monotonic() - began
        got = outcome(lambda: hopstep.job(key="price").result(20))
        hopstep.shutdown()
        return got == 42, f"with {ROUND_TRIP} ms round trips it was back in {took:.0f} s, and gave {got}"


run(main)
