"""An open bug: a stack lacks the task's own line."""

import asyncio

from open_bugs import expect, known

import hopstep


@known("a coroutine that awaits is on no thread's stack")
def test_the_timeout_of_a_task_that_awaits_names_its_line(cluster):
    @hopstep.remote(timeout=0.5, max_retries=0)
    async def fetch():
        await asyncio.sleep(3600)

    expect(", in fetch" in str(fetch.remote().future().exception()), True)
