"""On a node that lacks the client's path, an actor's rows beside `__file__` go to the node's cache, with no error.

The client's folder is moved after `init`, which stands for another machine. --control makes the same call as a task,
which is refused with StateError.
"""
from _kit import check

PROGRAM = {"shop.py": """
    import pathlib

    def book(order):
        with open(path := pathlib.Path(__file__).with_name("orders.txt"), "a") as file:
            print(order, file=file)
        return "booked" if path.is_relative_to("$here") else "booked in the node's cache"

    class Desk:
        def book(self, order):
            return book(order)
""", "main.py": """
    import os, sys, hopstep

    os.makedirs("src/shop")
    os.rename("shop.py", "src/shop/__init__.py")
    sys.path.insert(0, "$here/src")
    import shop

    hopstep.init()
    os.rename("src", "moved")
    desk = hopstep.remote(shop.Desk).remote()
    print(hopstep.get($callee.remote(17)))
"""}
check({"a booking": (PROGRAM, ["booked"])}, {"callee": ("desk.book", "hopstep.remote(shop.book)")})
