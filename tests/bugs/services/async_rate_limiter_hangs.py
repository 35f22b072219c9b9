"""A module's rate limiter that releases by call_later never releases, so later tasks hang."""
from _kit import *

JOBS = """
import asyncio, os
SLOTS = asyncio.Semaphore(2)
async def job():
    await SLOTS.acquire()
    asyncio.get_running_loop().call_later(0.2, SLOTS.release)
    if os.environ["CONTROL"]:
        await asyncio.sleep(0.3)
    return 1
"""
MAIN = """
import hopstep, jobs
hopstep.init()
job = hopstep.remote(jobs.job)
print([hopstep.get(job.remote(), timeout=10) for _ in range(4)])
"""

with cluster() as work:
    got = client(work, jobs=JOBS, main=MAIN)
verdict(got, '[1, 1, 1, 1]')
