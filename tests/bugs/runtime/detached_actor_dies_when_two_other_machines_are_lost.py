"""Two detached actors run on n2 of three nodes. n0 and n1 are killed, and started again 22 s later. n2 was never
touched, but the default actor is dead and its name gone, and the one with restarts has lost its state.
--control: n0 and n1 are started again after 3 s."""
import time
import hopstep
from _kit import CONTROL, cluster, need, outcome, run


@hopstep.remote(node="n2", lifetime="detached")
class Counter:
    total = 0

    def add(self, amount):
        self.total += amount
        return self.total


def main():
    with cluster(3) as nodes:
        hopstep.init(node="n2", namespace="shop")
        made = [Counter.options(name="default").remote(), Counter.options(name="restartable", max_restarts=-1).remote()]
        need(hopstep.get([it.add.remote(7) for it in made]) == [7, 7], "the actors did not start")
        before = nodes.pids["n2"]
        nodes.kill("n0")
        nodes.kill("n1")
        time.sleep(3 if CONTROL else 22)
        nodes.up()
        need(nodes.pids["n2"] == before, "n2 was restarted")
        time.sleep(3)
        seen = {name: outcome(lambda: hopstep.get(hopstep.get_actor(name).add.remote(0), timeout=25))
                for name in ("default", "restartable")}
        return list(seen.values()) == [7, 7], f"both had confirmed 7, and now give {seen}"


run(main)
