# A pause let slow work meet its deadline

Subject: Holds, timeouts and races

**Found by** a model, testing 0.4.0 from outside. An unmarked task waits for a caught saved job, and then for its own child of 3 s, which has ended meanwhile. It met a deadline of 2 s. So did a task that waited for a caught child and then for a saved job.
[The timed seeds](398-timed-seeds.md) found more of the kind: 69 of 3,000 failed before this fix and [the one before](400-a-job-that-returns-refs.md), and 6 after.

**Causes.**

- Nobody had noted when the child ended, so it counted as long ago.
- Each saved job's clock began at zero lag, so its times meant nothing to its submitter. A reader took its own lag off them, to be safe. That excused a job that no pause had touched, and excused twice a pause that both had met. In a ring the lag doubled with each wait.

**Fix.**

- When an attempt first gets a clock, the ends of all its pending children are noted.
- A saved job begins as late as its submitter is. A reader takes off only the part of its own lag that the job's does not cover.
- A task's job is owned by the task's own node. So that node knows the job's time exactly, and notes its end for the submitter.

| option | verdict |
|---|---|
| Date every result, watched or not | It costs every unmarked task, and a borrower would need the date sent with each value. |
| Store a job's duration with its result | It changes the stored format, and the store's clock is not the reader's. |
| Have a late task watch all the jobs that it has submitted | A watcher counts as somebody who asks for the result, which changes what `follow` does. |
| Take a job that answers after more than 0.1 s as having ended just then | One slow read of the store after a long pause would be a false timeout. |
| Date a job when its values are gathered, before it is saved | With the voters down, its submitter's timeout would be put off for ever. |

**Cost.** Each `submit` by a task puts one entry in a map, until the job is assigned.

**Left.** A job of another submitter's, or one that has changed owner, is still given the benefit of the doubt, and so is a borrowed ref that nobody timed.

**Test.** `test_saved_jobs_and_what_ends_during_a_pause_keep_their_times` in `tests/debugger/test_result_times.py`, and the timed seeds.
