"""Workers sign up with a registry. The script that made one
of them exits with 0, which ends that worker. From then on each result of the registry that holds the dead handle is
thrown away, and `get` raises WorkerCrashedError though the method has returned. A Queue loses the item, and a whole
batch with it. --control: that worker is ended by `kill`, and its script stays."""
import time
import hopstep
from hopstep.util.queue import Queue
from _kit import CONTROL, cluster, need, outcome, run

GUEST = """
    import sys, hopstep
    hopstep.init(namespace="shop")

    @hopstep.remote
    class Worker:
        pass

    worker, registry = Worker.remote(), hopstep.get_actor("registry")
    hopstep.get([worker.__ray_ready__.remote(), registry.sign_up.remote("guest", worker)])
    hopstep.get(registry.queue.remote()).put_nowait_batch([(1, None), (2, worker), (3, None)])
    if sys.argv[1] == "True":
        hopstep.kill(worker)
        print(flush=True)
        sys.stdin.read()
"""


@hopstep.remote
class Registry:
    def __init__(self, orders):
        self.workers, self.orders = {"own": None}, orders

    def sign_up(self, name, worker):
        self.workers[name] = worker

    def members(self):
        return self.workers

    def queue(self):
        return self.orders


def main():
    with cluster(2) as nodes:
        hopstep.init(namespace="shop")
        orders = Queue()
        registry = Registry.options(name="registry").remote(orders)
        guest = nodes.client(GUEST, CONTROL)
        guest.stdout.readline()
        need(CONTROL or guest.wait() == 0, "the other script failed")
        time.sleep(2)
        need(orders.qsize() == 3, "the orders did not come")
        members = outcome(lambda: sorted(hopstep.get(registry.members.remote(), timeout=20)))
        batch = outcome(lambda: [number for number, _ in orders.get_nowait_batch(3)])
        return (members, batch) == (["guest", "own"], [1, 2, 3]), (
            f"members() gave {members!r}; the queue gave {batch!r}, and has {orders.qsize()} left")


run(main)
