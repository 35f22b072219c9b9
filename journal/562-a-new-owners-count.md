# A saved job that changed owner in a pause missed its deadline

Subject: Holds, timeouts and races

**Found by** a model, tracing the simulation's false timeouts. It came with [an earlier fix](401-results-that-end-during-a-pause.md), and was never released.

A task submits a job, which is paused for 40 s. Their machine dies. The job is adopted, and stays paused for 80 s more while the task's retry waits for it. At the resume, that wait times out.

**Cause.** A reader takes off a job's time only the part of its own lag that the job's lag does not cover. The new owner counted from its own start. So its 80 s were taken to cover the reader's earlier 40, which they did not.

**Fix.** An owner says if it is not the job's first. Its count then covers none of the reader's lag.

| option | verdict |
|---|---|
| Compare the two lags as of the wait's start | A job that only later waits for the same paused task would be excused twice. |
| Have the new owner take the old one's lag from the adopted task | Not every such job has an adopted task. |

**Not mended.** In seed 18305 a `get` times out because its client is frozen for 34 s. That time counts as the task's own, so its reader's retry is charged for it and times out.

**Test.** `test_a_job_that_changes_owner_in_a_pause_meets_its_readers_deadline` in `tests/debugger/test_time_after_faults.py`.
