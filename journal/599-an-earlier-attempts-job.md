# An earlier attempt's job repeated a paused task

Subject: Adoption and second copies

**Found by** a model, in the simulation (storm 1000070909 at 3ff62c0), and then shown on real processes. Two attempts of a task each submitted a job with no key. A task of the *later* attempt's job was paused, and the earlier job started the same call.

**Cause.** A guard held an earlier attempt's job only if that had not been sent to a node. In the seed it had been sent 1 ms before.

**Fix.** An earlier attempt's job is treated as a later one's is. If it has started it runs on, but starts no task of the paused function at that depth.

| option | verdict |
|---|---|
| Leave it, as that job began before the pause ([419](419-a-leftovers-copy-of-a-stops-parent.md)) | A later attempt's job that began before the pause is held already, and the user sees the same second booking. |
| Hold it only if its top-level task has not begun | Its owner does not know that, and the paused call may be deeper. |

**Cost.** If the attempts submit different jobs of one function, the earlier attempt's closest job can wait for the pause.

**Test.** `test_an_earlier_attempts_job_does_not_repeat_the_paused_task_either` in `tests/debugger/test_twin_jobs.py`, which fails on 0.4.0.
