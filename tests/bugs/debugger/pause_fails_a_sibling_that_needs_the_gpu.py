"""A pause makes its own job fail: the paused task holds the GPU through its actor, and a sibling's timeout runs meanwhile.

Two tasks each make a GPU actor, use it and drop it, one after the other. The first is paused for 6 s. The second's
`timeout=2` passes twice, and after the detach the job raises `TaskTimeoutError`. Undebugged it returns [0, 1].

--control: the tasks hold the GPU themselves, with the same pause. Model-made.
"""
from _kit import *
import hopstep
from hopstep.debug import Session


@hopstep.remote
class Model:
    def predict(self, x):
        return x


def report(y):
    return y


@hopstep.remote(timeout=2, max_retries=1, num_gpus=int(CONTROL))
def score(x):
    model = Model.options(num_gpus=int(not CONTROL)).remote()
    y = hopstep.get(model.predict.remote(x))
    return report(y)


@hopstep.remote
def batch():
    first = score.remote(0)
    time.sleep(0.5)
    return hopstep.get([first, score.remote(1)])


def main():
    with cluster(1, 4, "--gpus", 1):
        hopstep.init()
        need(hopstep.get(batch.remote(), timeout=20) == [0, 1], "the undebugged run")
        with Session() as s:
            s.break_at("report", "y == 0")
            with s.marking():
                ref = batch.remote()
            s.wait(20)
            time.sleep(6)
        got = outcome(lambda: hopstep.get(ref, timeout=20))
        hopstep.shutdown()
        return got == [0, 1], f"undebugged: [0, 1]; after a pause of 6 s and a detach: {got}"


run(main)
