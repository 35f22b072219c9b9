"""A script's object that is passed to an actor neither sees nor changes the actor's globals."""
from _kit import *

MAIN = """
import hopstep, os
hopstep.init()
RATE, STOCK = 1, {"seats": 10}
class Order:
    def book(self):
        STOCK["seats"] -= 2
        return 2 * RATE
@hopstep.remote
class Shop:
    def set_rate(self, rate):
        global RATE
        RATE = rate
    def book(self, order):
        return order.book()
    def book_two(self):
        STOCK["seats"] -= 2
        return 2 * RATE
    def left(self):
        return STOCK["seats"]
shop = Shop.remote()
shop.set_rate.remote(7)
total = shop.book_two.remote() if os.environ["CONTROL"] else shop.book.remote(Order())
print(hopstep.get([total, shop.left.remote()]))
"""

with cluster() as work:
    got = client(work, main=MAIN)
verdict(got, '[14, 8]')
