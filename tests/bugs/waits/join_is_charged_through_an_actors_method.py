"""A saved job's actor reads the result of a task that joins, and the job misses its deadline.

--control: `price` leaves no unread child.
"""
from _kit import *

JOB = '''
import asyncio, hopstep, json, sys, time
CONTROL = sys.argv[1] == "True"
@hopstep.remote
def audit():
    time.sleep(7)
@hopstep.remote
def price():
    if not CONTROL:
        audit.remote()
    return 5
@hopstep.remote
class Desk:
    def book(self, prices):
        return sum(hopstep.get(prices))
@hopstep.remote(deadline=4)
def order():
    return hopstep.get(confirm.remote(Desk.remote().book.remote([price.remote()])))
@hopstep.remote
def confirm(total):
    return f"booked for {total}"
def tried(read):
    try:
        return read()
    except Exception as error:
        return type(error).__name__
print(json.dumps([tried(lambda: hopstep.get(order.remote())), tried(lambda: hopstep.submit(order).result(40))]))
'''


def main():
    with scratch() as top:
        must("up", "--nodes", 2, "--workers", 4, "--dir", top / "c")
        plain, saved = answer(write(top / "job.py", JOB), CONTROL, cluster=top / "c/cluster.json", timeout=80)
        assert plain == "booked for 5", plain
        return plain == saved, f"as a plain job it gives {plain!r}; the saved job stored {saved!r}"


run(main)
