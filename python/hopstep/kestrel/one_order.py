"""Prices one order. Run it under `hopstep debug`, and step from here into the cluster."""

import hopstep
from hopstep.kestrel.freight.orders import OrderBook, docket
from hopstep.kestrel.freight.pricing import price_route

hopstep.init()
order = OrderBook("one order", median_steps=1000).order(legs=1, quotes=3)
ref = price_route.remote(order, docket(17))
price = hopstep.get(ref)
print(f"{order['lane']}: EUR {price['cents'] / 100:,.2f}")
