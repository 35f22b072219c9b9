"""An entry of async_lru's cache with a ttl never expires in a worker, so tasks give old values."""
from _kit import *

need("async_lru")
JOBS = """
import os
from async_lru import alru_cache
async def price(path):
    return open(path).read()
if not os.environ["CONTROL"]:
    price = alru_cache(ttl=0.5)(price)
async def job(path):
    import asyncio
    await asyncio.sleep(0.01)
    return await price(path)
"""
MAIN = """
import hopstep, jobs, os, time
hopstep.init()
path, job, got = os.path.abspath("price"), hopstep.remote(jobs.job), []
for value in "123":
    with open(path, "w") as file:
        file.write(value)
    got.append(hopstep.get(job.remote(path)))
    time.sleep(1)
print(got)
"""

with cluster() as work:
    got = client(work, jobs=JOBS, main=MAIN)
verdict(got, "['1', '2', '3']")
