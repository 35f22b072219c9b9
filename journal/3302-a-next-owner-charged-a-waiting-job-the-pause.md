# A next owner charged a waiting job the whole pause

Subject: Holds, timeouts and races

**Found by** a model tester.

**How it showed.** An undebugged saved job with a `deadline` waited for a paused one, and its owner restarted.
`DeadlineExceededError` was saved for good, during the pause.

**Cause.** The store keeps such a job's start for its next owner, and dropped it only for a job with a marker.

**Fix.** The owner has the store drop it the first time that the job's deadline stands still.

**Cost.** One write for each such job. If its owner is then lost, its deadline may begin again, as a debugged job's does.

**Test.** `tests/debugger/test_held_jobs_heir.py`.
