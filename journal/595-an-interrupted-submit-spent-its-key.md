# An interrupted `submit` spent its key

Subject: Saved jobs and their store

**Found by** a model, as a lead from reading. Ctrl-C ended a client's `submit` while it waited for an argument. The runtime went on waiting, so when the user cancelled that argument, the job was saved with the cancellation, and its key gave that error from then on.

**Cause.** A withdrawn request closed a `get` or a `wait`, but not the gathering of a job's arguments.

**Fix.** It closes that too, and so does the client's abandoning of its work. A job that already has its arguments is on its way to the store, and may still be saved.

**Tests.** `test_a_submit_that_was_interrupted_leaves_its_key_free` and `test_a_submit_that_a_shutdown_cuts_short_saves_no_job` in `tests/control/test_keys.py`.
