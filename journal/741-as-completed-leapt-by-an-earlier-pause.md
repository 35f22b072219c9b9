# `as_completed` leapt by an earlier pause

Subject: Holds, timeouts and races

**Found by** a model, from outside, as a regression. A task was paused for 5 s, and later waited with `as_completed(timeout=3)`. When a child stopped, that timed out at once.

**Cause.** `concurrent.futures` had the clock that leaves out every pause. Once `asyncio` had been imported, the next change of pace gave it `asyncio`'s, which counts the pauses from before that import.

**Fix.** The task's own thread keeps the first.

**Test.** `test_an_earlier_pause_does_not_time_out_as_completed`.
