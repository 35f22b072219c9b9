"""A task that reads the saved results of two runs of a script gives the second's objects the first run's class and globals.

The same function, called in the client, tells them apart. --control calls it there.
"""
from _kit import check

PROGRAM = {"daily.py": """
    import sys, hopstep

    RATE = int(sys.argv[1])

    class Quote:
        def price(self):
            return 10 * RATE

    print(hopstep.submit(lambda: Quote()).id)
""", "main.py": """
    import subprocess, sys, hopstep

    def prices(ids):
        return [hopstep.job(it).result().price() for it in ids]

    ids = [subprocess.check_output([sys.executable, "daily.py", rate], text=True).strip() for rate in "23"]
    print($call)
"""}
check({"two days": (PROGRAM, ["[20, 30]"])}, {"call": ("hopstep.get(hopstep.remote(prices).remote(ids))", "prices(ids)")})
