"""A supervisor actor got a handle by way of a task on n3, while the
constructor was still running. n3 is killed. The supervisor's `kill` then returns with no error, but the actor lives on
and serves its client. --control: the constructor returns before n3 is killed."""
import time
import hopstep
from _kit import CONTROL, cluster, need, outcome, run


@hopstep.remote(node="n2")
class Model:
    def __init__(self):
        time.sleep(10)

    def serve(self):
        return "still serving"


@hopstep.remote(node="n1")
class Supervisor:
    def watch(self, model):
        self.model = model

    def stop(self):
        hopstep.kill(self.model)
        return "killed"


@hopstep.remote(node="n3")
def introduce(supervisor, model):
    hopstep.get(supervisor.watch.remote(model))


def main():
    with cluster(4) as nodes:
        hopstep.init(node="n0")
        model, supervisor = Model.remote(), Supervisor.remote()
        hopstep.get(introduce.remote(supervisor, model))
        if CONTROL:
            hopstep.get(model.serve.remote())
            time.sleep(1)
        nodes.kill("n3")
        nodes.await_eviction("n3")
        need(hopstep.get(model.serve.remote(), timeout=30) == "still serving", "the actor did not start")
        said = outcome(lambda: hopstep.get(supervisor.stop.remote(), timeout=20))
        time.sleep(3)
        then = outcome(lambda: hopstep.get(model.serve.remote(), timeout=20))
        return said != "killed" or then != "still serving", f"kill gave {said!r}, and 3 s later the actor gave {then!r}"


run(main)
