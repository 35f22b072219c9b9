"""A precision that an import sets inside decimal.localcontext reaches all later tasks."""
from _kit import *

LATE = """
import decimal, os
if not os.environ["CONTROL"]:
    decimal.getcontext().prec = 3
"""
JOBS = """
import decimal
def job():
    with decimal.localcontext():
        import late
    return f"{decimal.Decimal(1000) / 7:.2f}"
"""
MAIN = """
import hopstep, jobs
hopstep.init()
job = hopstep.remote(jobs.job)
print([hopstep.get(job.remote(), timeout=10) for _ in range(3)])
"""

with cluster() as work:
    got = client(work, late=LATE, jobs=JOBS, main=MAIN)
verdict(got, "['142.86', '142.86', '142.86']")
