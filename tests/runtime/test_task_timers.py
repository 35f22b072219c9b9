"""A module's timer outlasts the async task that set it."""

import pytest

from support import run_script

MODULE = """
import asyncio
SLOT, CALLS = asyncio.Semaphore(1), []
async def limited():
    await asyncio.wait_for(SLOT.acquire(), 20)
    asyncio.get_running_loop().call_later(0.05, SLOT.release)
    CALLS.append(1)
    return len(CALLS)
"""
SCRIPT = """
import hopstep, m
hopstep.per_worker("m.CALLS")
limited = hopstep.remote(m.limited)
while (calls := hopstep.get(limited.remote())) < 2: pass
print(calls)
"""
UVLOOP = "import asyncio, uvloop\nasyncio.new_event_loop = uvloop.new_event_loop\n"


@pytest.mark.parametrize("head", ["", UVLOOP], ids=["asyncio", "uvloop"])
def test_a_modules_limiter_releases_in_a_later_task(shared_cluster, write_script, head):
    write_script(head + MODULE, "m.py")
    assert run_script(write_script(SCRIPT), cluster=shared_cluster).stdout == "2\n"
