"""One caught call keeps other production jobs of that function from starting until the resume.

Each node's workers use about 80% of `--memory` (an actor holds a model), and a long task runs in one of its four slots.
The jobs reserve nothing, need no new process and take 2 ms. 400 MiB and three slots are free on every node.
Default: one node. `--three`: three such nodes. `--control`: the same load and session, and nothing is caught.
"""
import sys, time
import _kit as k
import hopstep
from hopstep.debug import Session

PAUSE = 12


@hopstep.remote
class Model:
    def __init__(self):
        self.weights = b"x" * (1580 << 20)

    def ready(self):
        return True


@hopstep.remote
def report():
    time.sleep(150)


@hopstep.remote
def price_leg(km):
    return 2 * km


@hopstep.remote
def price_route(km):
    return hopstep.get(price_leg.remote(km)) + 1


def production(seconds):
    refs = []
    for km in range(20 * seconds):
        refs.append(price_route.remote(km))
        time.sleep(0.05)
    return refs


def unfinished(refs):
    return len(hopstep.wait(refs, num_returns=len(refs), timeout=0)[1])


def main():
    with k.cluster(nodes=3 if "--three" in sys.argv else 1, workers=4, memory="2GiB"):
        hopstep.init()
        models = [Model.options(node=name).remote() for name in hopstep.nodes()]
        hopstep.get([model.ready.remote() for model in models])
        reports = [report.options(node=name).remote() for name in hopstep.nodes()]
        time.sleep(2)
        before = production(2)
        time.sleep(1)
        if unfinished(before):
            raise k.NoScene("production is slow with no debugger")
        with Session() as s:
            s.catch("price_leg", "km == -2" if k.CONTROL else "km == -1")
            odd = price_route.remote(-1)
            if not k.CONTROL:
                s.wait(timeout=20)
            refs = production(4)
            time.sleep(PAUSE - 4)
            held = unfinished(refs)
        began = time.monotonic()
        assert hopstep.get([odd, *refs], timeout=30) == [2 * km + 1 for km in range(-1, len(refs))]
        after = time.monotonic() - began
        return not held, (f"{held} of {len(refs)} other production jobs of 2 ms had not run {PAUSE - 4} to {PAUSE} s after "
                          f"their launch; all had ended {after:.2f} s after the detach")


k.run(main)
