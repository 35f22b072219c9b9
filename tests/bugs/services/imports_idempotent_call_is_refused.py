"""An import's call of a function that does CREATE TABLE IF NOT EXISTS makes every task raise."""
from _kit import *

JOBS = """
import os, psycopg
connection = psycopg.connect(os.environ["DSN"], autocommit=True)
with connection:
    connection.execute("create or replace function ensure() returns void language plpgsql as $$ begin create table if not exists t(x int); end $$")
    connection.execute("create table if not exists t(x int)" if os.environ["CONTROL"] else "select ensure()")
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
