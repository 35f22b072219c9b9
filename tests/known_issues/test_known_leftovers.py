"""Open bugs: what a worker keeps for longer than the program means it to."""

import pytest
from open_bugs import expect, known

from support import run_script

TIMERS = """
import asyncio, hopstep, m
@hopstep.remote
async def leave():
    m.TIMERS.append(asyncio.get_running_loop().call_later(1000, print))
    return [it.cancelled() for it in m.TIMERS]
while len(seen := hopstep.get(leave.remote())) < 2: pass
print(seen)
"""
UVLOOP = "import asyncio, uvloop\nasyncio.new_event_loop = uvloop.new_event_loop\n"


@known("a task's timer cannot be told from a module's, which must stay")
@pytest.mark.parametrize("head", ["", UVLOOP], ids=["asyncio", "uvloop"])
def test_a_tasks_timer_ends_with_it(shared_cluster, write_script, head):
    write_script(head + "TIMERS = []", "m.py")
    expect(run_script(write_script(TIMERS), cluster=shared_cluster).stdout, "[True, False]\n")
