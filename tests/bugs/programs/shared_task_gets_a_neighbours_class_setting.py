"""With `shares_process=True`, a task that has waited finds its script's class set as for a later launch.

The client changes a class attribute between launches, and no task changes anything. --control shares no process.
"""
from _kit import check

PROGRAM = {"main.py": """
    import time, hopstep

    class Tariff:
        RATE = 0

    @hopstep.remote
    def distance():
        time.sleep(0.05)
        return 10

    @hopstep.remote(shares_process=$shares)
    def price(tariff):
        km = hopstep.get(distance.remote())
        return km * tariff.RATE

    refs = []
    for Tariff.RATE in range(1, 13):
        refs.append(price.remote(Tariff()))
    print(*hopstep.get(refs))
"""}
check({"a sweep": (PROGRAM, [" ".join(str(10 * it) for it in range(1, 13))])}, {"shares": ("True", "False")})
