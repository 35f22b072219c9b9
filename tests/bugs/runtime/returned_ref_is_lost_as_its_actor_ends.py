"""A method returns `store.save.remote(price.remote())`, and the ref reaches the client. The
client drops the first actor's handle. The task that the returned ref needs is ended with that actor, so `get` raises
ObjectLostError and the row is never saved. --control: `save` is a plain task, whose argument is kept."""
import time
import hopstep
from _kit import CONTROL, cluster, outcome, run


@hopstep.remote
def price():
    time.sleep(2)
    return 7


@hopstep.remote
def save(row):
    return f"saved {row}"


@hopstep.remote
class Store:
    def save(self, row):
        return f"saved {row}"


@hopstep.remote
class Planner:
    def plan(self, store, is_plain):
        return (save if is_plain else store.save).remote(price.remote())


def main():
    with cluster(1):
        store, planner = Store.remote(), Planner.remote()
        ref = hopstep.get(planner.plan.remote(store, CONTROL))
        del planner
        got = outcome(lambda: hopstep.get(ref, timeout=20))
        return got == "saved 7", f"the returned ref gave {got!r}"


run(main)
