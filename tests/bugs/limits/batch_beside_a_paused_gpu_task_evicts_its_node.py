"""While a paused task holds one of a node's GPUs, production's batch of GPU tasks gets the node evicted.

n1 has four GPUs, and an engineer's paused task holds one. Another client launches 30,000 short tasks that each want a GPU.
For each that arrives or ends, the node goes through all that wait, so its loop stands still for over 13 s. The paused
task is lost, and an actor dies. No fault. `--control`: the same, but the paused task holds no GPU.
"""
import time
import _kit as k
import hopstep
from hopstep.debug import Session

WIDTH, PAUSE = 30_000, 90

PRODUCTION = """
    import sys, time, hopstep

    @hopstep.remote(num_gpus=1, max_calls=0)
    def score(order):
        return order

    began, count = time.monotonic(), int(sys.argv[1])
    assert hopstep.get([score.remote(order) for order in range(count)]) == list(range(count))
    print(f"took {time.monotonic() - began:.1f} s")
    """


@hopstep.remote(node="n1")
def train():
    return 1


@hopstep.remote(node="n1")
class Till:
    def ring(self):
        return "alive"


def main():
    with k.nodes("n0", "n1", "n2") as nodes:
        for name in "n0", "n1", "n2":
            nodes.start(name, "--workers", 4, "--memory", "4GiB", *["--gpus", 4] * (name == "n1"))
        hopstep.init(node="n0")
        till = Till.remote()
        hopstep.get(till.ring.remote())
        with Session(node="n0") as s:
            s.break_at("train")
            with s.marking():
                job = train.options(num_gpus=0 if k.CONTROL else 1).remote()
            stop, began = s.wait(timeout=20), time.monotonic()
            batch = k.other_client(nodes.top, PRODUCTION, WIDTH)
            k.until(lambda: batch.poll() is not None or k.log_lines("evicted n"), PAUSE)
            paused, has_ended = time.monotonic() - began, batch.poll() is not None
            time.sleep(3)
            seen = k.outcome(lambda: stop.eval("1 + 1"))
            evictions = [text.partition("eviction: ")[2] for text in k.log_lines("evicted n")]
            kinds = sorted({it.kind for it in s.events()})
            actor = k.outcome(lambda: hopstep.get(till.ring.remote(), timeout=5))
        return has_ended and not evictions and not kinds and (seen, actor) == ("2", "alive"), (
            f"{paused:.0f} s into the pause, the batch {batch.stdout.readline() if has_ended else 'had not ended'}; evictions: "
            f"{evictions}; `eval` at the stop: {seen}; events: {kinds}; the actor: {actor}")


k.run(main)
