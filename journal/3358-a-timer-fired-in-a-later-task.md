# A timer fired in a later task

Subject: Workers and their processes

**Found by** a model tester. An async task left a `call_later` that expired a seat. It fired inside the next task, which returned "expired" for "booked".

**Cause.** A worker keeps its event loop for modules' sessions. As a task ended, it cancelled asyncio's tasks there, but not its timers.

**Fix.** It cancels those too, which is what `asyncio.run` comes to. uvloop's are found through the collector, as their set has no name.

**Test.** `tests/runtime/test_task_timers.py`.
