"""An open bug: a caller never gets past an import that no fork server can make for it."""

from open_bugs import expect, known

from support import run_script

SERVICE = """
import time, hopstep

if hopstep.is_initialized():
    time.sleep(1)

@hopstep.remote
def rate():
    return 1
"""
IMPATIENT = """
import hopstep, service

for _ in range(12):
    if ready := hopstep.wait([ref := service.rate.remote()], timeout=0.5)[0]:
        break
    hopstep.cancel(ref)
print(len(ready))
"""


@known("a cancel ends the process that is importing, so the next call begins again")
def test_a_caller_that_cancels_sooner_than_an_import_ends_is_served(make_cluster, write_script):
    write_script(SERVICE, "service.py")
    done = run_script(write_script(IMPATIENT), cluster=make_cluster(1, 1, connect=False))
    expect(done.stdout, "1\n")
