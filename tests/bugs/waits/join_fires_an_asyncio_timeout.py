"""In a saved job, asyncio's timeout counts a join, where get(timeout=) and a future's do not. The fallback is stored.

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
async def order():
    try:
        return await asyncio.wait_for(price.remote(), 3)
    except TimeoutError:
        return "no price"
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
