# A key that was used again had its new task killed at a breakpoint

Subject: Holds, timeouts and races

**Found by** a model, testing 0.4.0 from outside. A session debugs a keyed job that is retried once. After the retention time the key names a new job, whose first attempt the session took for the replaced one, and ended.

**Cause.** The session keeps failures by task id and attempt number. A key always gives the same id, and each job counts from 1.

**Fix.** A marked job's first owner tells the session before it sends the task, and the session forgets the failures and takeovers under that id.

| option | verdict |
|---|---|
| Put a submission's identity in every attempt's name | Exact, but it goes into each marker, report and question. |
| Forget when the old job ends | A late stop of one of its replaced attempts would then be shown. |

**Left.** The word travels on the owner's link and the stop on the executor's. An owner that is cut off from the session alone could let the stop come first.

**Test.** `test_a_key_that_is_used_again_names_a_job_with_no_failures` in `tests/debugger/test_unrelated_work.py` fails on 0.4.0.
