"""With `init(namespace="shop", module_state="fresh")`, tasks and actors are in another namespace than
their client. `get_if_exists=True` in a task then makes a second actor of the same name, and the task's update is lost
with no error. --control: the default module_state."""
import hopstep
from _kit import CONTROL, cluster, run


@hopstep.remote
class Stock:
    left = 1

    def take(self):
        self.left -= 1
        return self.left >= 0


@hopstep.remote
def sell():
    stock = Stock.options(name="stock", get_if_exists=True).remote()
    return hopstep.get(stock.take.remote()), hopstep.get_runtime_context().namespace


def main():
    with cluster(1):
        hopstep.init(namespace="shop", module_state="client" if CONTROL else "fresh")
        stock = Stock.options(name="stock").remote()
        first = hopstep.get(stock.take.remote())
        second, namespace = hopstep.get(sell.remote())
        sold = first + second
        return sold == 1 and namespace == "shop", f"the one item was sold {sold} times; the task's namespace is {namespace!r}"


run(main)
