"""An actor whose method passes a lost ref to `submit` is ended, with all its state, where `get` of that ref only raises.

A1, A10. No fault. A script hands a detached desk a ref inside an order, and exits normally. The desk later submits the order.
--control: the method calls `get` on that ref instead. Model-made.
"""
from _kit import *
import hopstep


@hopstep.remote
def ship(order):
    return order


@hopstep.remote
class Desk:
    def __init__(self):
        self.orders = []

    def take(self, order):
        self.orders.append(order)

    def count(self):
        return len(self.orders)

    def dispatch(self, by_get):
        label = self.orders[-1]["label"]
        try:
            return hopstep.get(label) if by_get else hopstep.submit(ship, label).result()
        except hopstep.exceptions.ObjectLostError:
            return "the label is lost"


SENDER = """
import hopstep
hopstep.init(namespace="shop")
hopstep.get(hopstep.get_actor("desk").take.remote({"label": hopstep.put("label")}))
"""


def main():
    with cluster(3):
        hopstep.init(namespace="shop")
        desk = Desk.options(name="desk", lifetime="detached").remote()
        hopstep.get([desk.take.remote({"label": None}) for _ in range(9)])
        subprocess.run([sys.executable, "-c", SENDER], check=True)
        time.sleep(1)
        got = outcome(lambda: hopstep.get(desk.dispatch.remote(CONTROL), timeout=40))
        count = outcome(lambda: hopstep.get(desk.count.remote(), timeout=10))
        hopstep.shutdown()
        return count == 10, f"the call gave: {got}; the desk's 10 orders afterwards: {count}"


run(main)
