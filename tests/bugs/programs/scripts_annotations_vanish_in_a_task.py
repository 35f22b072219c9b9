"""On Python 3.14, what a task derives from the script's TypedDict or wraps from its function has lost the annotations.

pydantic then silently drops the inherited keys. --control defines the two in a module.
"""
import sys
from _kit import check, end

if sys.version_info < (3, 14):
    end(2, "BROKEN this needs Python 3.14")
DEFINITIONS = """
    import functools, typing, hopstep

    class Order(typing.TypedDict):
        km: int

    def price(km: int) -> int:
        return km
"""
PROGRAM = {"orders.py": DEFINITIONS, "main.py": DEFINITIONS + """
    $take from orders import Order, price

    @hopstep.remote
    def look():
        class Priced(Order):
            total: int

        @functools.wraps(price)
        def logged(*args):
            return price(*args)

        return list(typing.get_type_hints(Priced)), list(typing.get_type_hints(logged))

    print(*hopstep.get(look.remote()))
"""}
check({"annotations": (PROGRAM, ["['km', 'total'] ['km', 'return']"])}, {"take": ("#", "pass;")})
