# A route priced over three machines. It exits with the code that it is given.

import sys  # @entry

import legs

import hopstep


def surcharge(price):
    return price + 1  # @helper


@hopstep.remote
def price_route(order, scale=1):
    kms = order["kms"]  # @route
    first = legs.price_leg.options(node="n2").remote(kms[0])  # @launch
    price = hopstep.get(first)  # @read
    price = surcharge(price)  # @local
    rest = [legs.price_leg.remote(km) for km in kms[1:]]  # @fan
    return (price + sum(hopstep.get(rest))) * scale  # @sum


hopstep.init()
ref = price_route.options(node="n1").remote({"lane": "X", "kms": [10, 20, 30, 40]})  # @submit
total = hopstep.get(ref)  # @result
print("total", total)
sys.exit(int(sys.argv[1]) if sys.argv[1:] else 0)
