"""A timer that an async task leaves does not fire in a later task."""

import pytest

from support import run_script

SCRIPT = """
import asyncio, hopstep, os, m
@hopstep.remote
async def leave():
    m.TIMERS.append(asyncio.get_running_loop().call_later(1000, print))
    return [it.cancelled() for it in m.TIMERS]
while len(seen := hopstep.get(leave.remote())) < 2: pass
print(seen)
"""
UVLOOP = "import asyncio, uvloop\nasyncio.new_event_loop = uvloop.new_event_loop\n"


@pytest.mark.parametrize("head", ["", UVLOOP], ids=["asyncio", "uvloop"])
def test_a_tasks_timer_ends_with_it(shared_cluster, write_script, head):
    write_script(head + "TIMERS = []", "m.py")
    assert run_script(write_script(SCRIPT), cluster=shared_cluster).stdout == "[True, False]\n"
