"""A cache actor launches a task once for each key, keeps the ref, and returns it to whoever
asks. The first caller is a script that only warms the cache, and exits with 0 before the task has ended. The task
finishes, but its value is withheld for that script's receipt. The actor and every later caller wait a minute, and then
get ObjectLostError for good. --control: the first script stays until the task has ended.
--node: the first caller is a task, whose node is killed. That is neither the actor's node nor the launched task's."""
import sys, time
import hopstep
from _kit import CONTROL, cluster, need, outcome, run

WARM = """
    import sys, hopstep
    hopstep.init(namespace="shop")
    ref = hopstep.get(hopstep.get_actor("cache").lookup.remote("tariff"))
    if sys.argv[1] == "True":
        hopstep.wait([ref])
"""


@hopstep.remote(node="n1")
def load(key, mark):
    time.sleep(4)
    mark.touch()
    return f"the {key}"


@hopstep.remote(node="n1")
class Cache:
    def __init__(self, mark):
        self.refs, self.mark = {}, mark

    def lookup(self, key):
        if key not in self.refs:
            self.refs[key] = load.remote(key, self.mark)
        return self.refs[key]

    def read(self, key):
        return hopstep.get(self.refs[key])


@hopstep.remote(node="n2")
def use(cache):
    return hopstep.get(hopstep.get(cache.lookup.remote("tariff")))


def main():
    with cluster(3) as nodes:
        hopstep.init(namespace="shop", node="n0")
        cache = Cache.options(name="cache").remote(nodes.work / "loaded")
        hopstep.get(cache.__ray_ready__.remote())
        if "--node" in sys.argv:
            first = use.remote(cache)
            time.sleep(7 if CONTROL else 2)
            nodes.kill("n2")
        else:
            need(nodes.client(WARM, CONTROL).wait() == 0, "the first script failed")
        time.sleep(6)
        need((nodes.work / "loaded").exists(), "the task did not finish")
        began = time.monotonic()
        ours = outcome(lambda: hopstep.get(hopstep.get(cache.lookup.remote("tariff"), timeout=80), timeout=80))
        its = outcome(lambda: hopstep.get(cache.read.remote("tariff"), timeout=15))
        return ours == its == "the tariff", (f"after {time.monotonic() - began:.0f} s the next caller got {ours!r}, "
                                             f"and the actor itself {its!r}")


run(main)
