"""With no debugger and no fault, a client that exits with a batch waiting gets a live node evicted.

Each of its 50,000 tasks asks for its own amount of a custom resource (`disk_mb`), which only n1 has. As the client shuts
down, n1 ends them in one turn, and goes through every waiting amount for each. Another client's actor there dies.
`--control`: all the tasks ask for the same amount.
"""
import time
import _kit as k
import hopstep

WIDTH = 50_000

BATCH = """
    import sys, time, hopstep

    @hopstep.remote
    def convert(size):
        time.sleep(30)

    sizes = [1000 + step * int(sys.argv[2]) for step in range(int(sys.argv[1]))]
    refs = [convert.options(resources={"disk_mb": size}).remote(size) for size in sizes]
    print("launched", flush=True)
    input()
    """


@hopstep.remote(node="n1")
class Till:
    def ring(self):
        return "alive"


def main():
    with k.nodes("n0", "n1", "n2") as nodes:
        for name in "n0", "n1", "n2":
            nodes.start(name, "--workers", 2, "--memory", "4GiB", *["--resources", '{"disk_mb": 100000}'] * (name == "n1"))
        hopstep.init(node="n0")
        till = Till.remote()
        batch = k.other_client(nodes.top, BATCH, WIDTH, int(not k.CONTROL))
        batch.stdout.readline()
        time.sleep(3)
        if hopstep.get(till.ring.remote(), timeout=20) != "alive" or k.log_lines("evicted n"):
            raise k.NoScene("n1 was harmed before the client's exit")
        print(file=batch.stdin, flush=True)
        time.sleep(1)
        began, actor = time.monotonic(), k.outcome(lambda: hopstep.get(till.ring.remote(), timeout=60))
        took, evictions = time.monotonic() - began, [text.partition("eviction: ")[2] for text in k.log_lines("evicted n")]
        return actor == "alive" and not evictions and took < 5, (
            f"after the batch's client exited, a call of another client's actor gave {actor} after {took:.1f} s; evictions: {evictions}")


k.run(main)
