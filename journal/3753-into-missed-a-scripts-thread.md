# `into` missed what a script's line had another thread launch

Subject: The marker, steps and `follow`

**Found by** a model tester, on the service guide's own `await asyncio.to_thread(hopstep.submit, ...)`. The step said that the line had launched nothing.

**Cause.** A worker notes which step gave a thread or a pool its work. A debugged script did not.

**Fix.** It does so too, for threads and for the jobs of a `ThreadPoolExecutor`. Reading the step from the context would have covered only `to_thread`.

**Test.** `test_into_finds_what_its_line_has_another_thread_launch`.
