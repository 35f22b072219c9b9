"""What an actor keeps in a script's class is wiped by each call from a task that passes an object of that class.

The actor hands out the same booking number again and again. --control makes the same calls from the client.
"""
from _kit import check

PROGRAM = {"main.py": """
    import hopstep

    class Order:
        booked = []

        def book(self):
            Order.booked.append(self)
            return len(Order.booked)

    @hopstep.remote
    class Desk:
        def book(self, order):
            return order.book()

    def place(desk):
        return hopstep.get(desk.book.remote(Order()))

    desk = Desk.remote()
    print(*($call for _ in range(4)))
"""}
check({"booking numbers": (PROGRAM, ["1 2 3 4"])}, {"call": ("hopstep.get(hopstep.remote(place).remote(desk))", "place(desk)")})
