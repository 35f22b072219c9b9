# A catch debugged the jobs that the rest of its job submitted

Subject: Attach, catch and a session's life

**Found by** a model, testing 0.4.0 from outside. After a catch of one task, every saved job that any other task of its job submitted stopped at the session's breakpoints, and at a stray `breakpoint()`.

**Cause.** The rest of a caught job has a passive marker. A submitted job got a new marker for the same session, and a new marker is not passive.

**Fix.** It is passive if its submitter's is, unless the `submit` is inside `marking()`. Leaving it unmarked would do for production, but its launches could then repeat a paused job without asking.

**Tests.** `test_a_job_that_a_caught_tasks_parent_submits_is_not_debugged` in `tests/debugger/test_catch_bounds.py` fails on 0.4.0. The test after it checks that a caught task's own jobs are still debugged.
