"""A node has 1 GiB. An actor with `memory=600 MiB` is busy in a method, and waits for nothing. A second one
with 600 MiB starts beside it within about a second, and is then killed for good though it stays within its
reservation. --control: the first is a task, behind which the second waits, and then runs."""
import time
import hopstep
from _kit import CONTROL, MIB, cluster, need, outcome, run, until


def use_memory(seconds, mark=None):
    data = b"x" * (520 * MIB)
    mark and mark.touch()
    time.sleep(seconds)
    return f"held {len(data) // MIB} MiB"


@hopstep.remote(memory=600 * MIB)
class Model:
    def run(self, seconds, mark=None):
        return use_memory(seconds, mark)


def main():
    with cluster(1, "--memory", "1GiB") as nodes:
        mark = nodes.work / "filled"
        runner = hopstep.remote(memory=600 * MIB)(use_memory) if CONTROL else Model.remote().run
        first = runner.remote(12, mark)
        need(until(mark.exists, 20), "the first did not start")
        del runner  # It ends after its call, so the second could wait for that.
        began, model = time.monotonic(), Model.remote()
        outcome(lambda: hopstep.get(model.__ray_ready__.remote(), timeout=40))
        waited = time.monotonic() - began
        seen = [outcome(lambda: hopstep.get(it, timeout=40)) for it in (model.run.remote(3), first)]
        return seen == ["held 520 MiB"] * 2, f"the second started after {waited:.1f} s; (second, first) gave {seen}"


run(main)
