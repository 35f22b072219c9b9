"""A leader whose disk stalls for ten seconds does not just hand on its lead, as the manual says: it is evicted, and its actors and tasks die.

It hangs as it writes "hands on its leadership" to node.log, which is on that disk. fsfreeze stands in for the stall.
--control stalls the store just as long, with node.log on another disk. It needs root and a loop device.
"""
from _kit import *

own_mounts()
APP = """
    import hopstep, json, subprocess, sys, threading, time
    leader, disk = sys.argv[1:]

    @hopstep.remote(node=leader)
    class Ledger:
        rows = 0
        def add(self):
            self.rows += 1
            return self.rows

    ledger = Ledger.remote()
    hopstep.get(ledger.add.remote())
    hopstep.submit(abs, -1).result()
    subprocess.run(["fsfreeze", "-f", disk], check=True)
    threading.Timer(10, subprocess.run, [["fsfreeze", "-u", disk]]).start()
    end, longest = time.monotonic() + 14, 0
    while (began := time.monotonic()) < end:
        hopstep.submit(abs, -1).result()
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.1)
    try:
        rows = hopstep.get(ledger.add.remote(), timeout=10)
    except Exception as error:
        rows = f"{type(error).__name__}: {error}"
    print(json.dumps([rows, round(longest, 1)]))
"""


def main():
    with scratch() as top, Machines(top, 3, workers={"n0": 2}) as machines:
        with ext4_disk(top / ("n0/control" if CONTROL else "n0"), top / "n0.img") as disk:
            assert machines.found().status()["leader"] == "n0", "another node leads"
            rows, longest = answer(write(top / "app.py", APP), "n0", disk, cluster=machines.file, timeout=50)
            print((top / "n0.out").read_text())
            lives = next(it["incarnation"] for it in machines.status()["nodes"] if it["name"] == "n0")
            return rows == 2 and lives == 1, f"n0 has joined {lives} times, the slowest saved job took {longest} s, and the actor gave {rows}"


run(main)
