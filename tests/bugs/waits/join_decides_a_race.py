"""In a saved job, wait() gives the supplier that takes 2 s, as the one that answers at once has an unread child.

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
def slow():
    time.sleep(2)
    return 9
@hopstep.remote
def order():
    ready, _ = hopstep.wait([price.remote(), slow.remote()])
    return hopstep.get(ready[0])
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
        assert plain == 5, plain
        return plain == saved, f"as a plain job it gives {plain!r}; the saved job stored {saved!r}"


run(main)
