"""A worker's import that asks whether PostgreSQL is read-only is told that it is."""
from _kit import *

JOBS = """
import os, psycopg
connection = psycopg.connect(os.environ["DSN"], autocommit=True)
ask = "show transaction_read_only" if os.environ["CONTROL"] else "select current_setting('transaction_read_only')"
if connection.execute(ask).fetchone()[0] == "on":
    raise RuntimeError("connected to a standby")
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
