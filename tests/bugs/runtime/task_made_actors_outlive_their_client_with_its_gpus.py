"""A task makes two actors with a GPU each, which know each
other, and returns. The script exits with 0. The actors are not detached and have no name, so nobody can reach or kill
them, and they keep the GPUs until their node stops. The next script's GPU task waits for ever.
--control: the script itself makes them."""
import hopstep
from _kit import CONTROL, cli_json, cluster, need, outcome, run

TRAIN = """
    import sys, hopstep

    @hopstep.remote(num_gpus=1)
    class Trainer:
        def meet(self, peer):
            self.peer = peer

    def train():
        one, other = Trainer.remote(), Trainer.remote()
        hopstep.get([one.meet.remote(other), other.meet.remote(one)])

    train() if sys.argv[1] == "True" else hopstep.get(hopstep.remote(train).remote())
"""


@hopstep.remote(num_gpus=1)
def infer():
    return "ran"


def main():
    with cluster(1, "--gpus", 2) as nodes:
        need(nodes.client(TRAIN, CONTROL).wait() == 0, "the first script failed")
        got = outcome(lambda: hopstep.get(infer.remote(), timeout=100))
        return got == "ran", f"the next script's GPU task gave {got!r}; free: {hopstep.available_resources()}"


run(main)
