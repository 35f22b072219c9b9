# A first step ran past its line

Subject: The tracer and breakpoints

**Found by** CI on a busy host. In `test_a_job_with_thousands_of_waiting_tasks_runs_on`, on Python 3.14, a `next` from `breakpoint()` ran off the end of its task. A model traced it by reading.

**Cause.** The thread that takes a step resumes the task, and then switches events on. That is safe only while it keeps Python's lock.
With no breakpoint set, nothing had yet needed `sys.monitoring`, so this was the first look at it. That fills a `PyOnceLock`, which gives up the lock, as in [1301](1301-a-half-made-remote-function.md).
I first suspected a line that had switched itself off, but each debug worker's code is new.

**Fix.** The first look comes as tracing begins, whether or not anything is needed yet.

**Left.** An audit hook or a finaliser in Python could still let the task run between the resume and the switch. That was not tried. The resumed thread could switch events on itself.

**Test.** `test_a_step_from_a_written_breakpoint_passes_no_line` has busy threads take the lock. With five steps a run it failed three runs of six on da515c39 with Python 3.14, and none with 3.11. It now takes ten.
With the fix it passed 40 runs on each. The test that first showed it failed 5 runs of 60 before, and none of 100 after, on a quieter host.
