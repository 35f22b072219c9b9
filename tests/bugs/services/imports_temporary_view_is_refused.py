"""An import's CREATE OR REPLACE TEMP VIEW, which is its session's own, makes every task raise."""
from _kit import *

JOBS = """
import os, psycopg
connection = psycopg.connect(os.environ["DSN"], autocommit=True)
if not os.environ["CONTROL"]:
    connection.execute("create or replace temp view mine as select 1")
def job():
    return 1
"""
MAIN = """
import hopstep, jobs
hopstep.init()
job = hopstep.remote(jobs.job)
print([hopstep.get(job.remote(), timeout=10) for _ in range(3)])
"""

with postgres(), cluster() as work:
    got = client(work, jobs=JOBS, main=MAIN)
verdict(got, '[1, 1, 1]')
