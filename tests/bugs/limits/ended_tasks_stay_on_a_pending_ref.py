"""Each request that misses its deadline while it waits for a pending ref leaves 24 bytes in its client.

They stay until that ref has a value, so a service whose model never finishes loading grows without bound. A cancel leaves
the same, and so does a task's launch, in its node. `--control`: the pending ref is replaced every 10,000 requests.
"""
import gc, os, time
import _kit as k
import hopstep

ROUND = 400_000


@hopstep.remote(num_cpus=0)
def load_model():
    time.sleep(190)


@hopstep.remote(deadline=0.001)
def score(model, order):
    return order


def main():
    with k.cluster(nodes=1, workers=2):
        hopstep.init()
        model, sizes = load_model.remote(), []
        for _ in range(3):
            for batch in range(ROUND // 1000):
                for ref in [score.remote(model, order) for order in range(1000)]:
                    k.outcome(lambda: hopstep.get(ref))
                if k.CONTROL and batch % 10 == 0:
                    hopstep.cancel(model, force=True)
                    k.outcome(lambda: hopstep.get(model))
                    model = load_model.remote()
            gc.collect()
            sizes.append(k.kibibytes(os.getpid()))
        each = (sizes[-1] - sizes[0]) * 1024 / (2 * ROUND)
        return each < 8, f"the client had {sizes} KiB after each {ROUND} requests that had ended: {each:.0f} bytes a request"


k.run(main)
