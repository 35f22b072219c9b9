# A pause timed out the caller of a saved job that returned refs

Subject: Holds, timeouts and races

**Found by** a model, testing 0.4.0 from outside. A saved job returns two refs, and the one that is not last is paused. `result(timeout=3)` fired for 2 s of work. So did the `timeout` of a task in `submit(f, a, b)`.

**Cause.** A job's owner gathers the values behind those refs before it saves the result. It waited for one ref at a time, so a pause behind any other held nothing. And a gathering had no clock, so the job's time stopped
being counted when its top-level task ended.

**Fix.** A gathering waits for all its pending refs at once, and has a clock that goes as a `get`'s does (`agent/src/credit/jobs.rs`). The job ends with the last of them. A `submit` sets its task's clock back for a late argument too.

**Two wrong tries,** both found by seeds:

- A ref whose time nobody had counted, such as a `put` inside a late result, was dated by the gathering's lag at its start. That charged the job for every later pause. It now goes by the present lag.
- A result that a `follow` waits on is kept from the store until somebody asks for it, and that wait was charged to the job.

**Test.** `test_saved_jobs_and_what_ends_during_a_pause_keep_their_times` in `tests/debugger/test_result_times.py` fails on 0.4.0.
