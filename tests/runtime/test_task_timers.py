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


def test_a_later_task_never_awaits_a_load_that_anothers_end_has_cancelled(write_script):
    module = """
        import asyncio
        LOADS = {}
        async def price(waits):
            if "rate" not in LOADS:
                LOADS["rate"] = asyncio.create_task(asyncio.sleep(0 if waits else 1000, 7))
            return await LOADS["rate"] if waits else 0
    """
    write_script(module, "m.py")
    script = write_script("""
        import asyncio, os, hopstep, m
        @hopstep.remote
        async def race():
            loser = asyncio.create_task(asyncio.sleep(1000))
            return os.getpid()
        hopstep.init(num_cpus=1)
        print(hopstep.get(race.remote()) == hopstep.get(race.remote()))
        print(*(hopstep.get(hopstep.remote(m.price).remote(it)) for it in (False, True)))
    """)
    assert run_script(script).stdout == "True\n0 7\n"
