"""An exit handler that only writes a cache's statistics to stderr makes tasks raise."""
from _kit import *

JOBS = """
import atexit, functools, os, sys
@functools.lru_cache
def row(number):
    return [number]
def report():
    sys.stderr.write(f"{row.cache_info()}")
if not os.environ["CONTROL"]:
    atexit.register(report)
def job():
    return row(1)
"""
MAIN = """
import hopstep, jobs
hopstep.init()
job = hopstep.remote(jobs.job)
print([hopstep.get(job.remote(), timeout=10) for _ in range(3)])
"""

with cluster() as work:
    got = client(work, jobs=JOBS, main=MAIN)
verdict(got, '[[1], [1], [1]]')
