# An alarm that was set in a pause rang

Subject: Holds, timeouts and races

**Found** by a model's review of [855](855-a-clock-below-python.md). A parent that called `signal.alarm` while it waited for a paused child got the signal during the pause.

**Cause.** The alarm was moved off only as the pause began.

**Fix.** As in [1021](1021-plain-readings.md): the interpreter's `alarm` and `setitimer` release the hold, make the call, and hold again.

**Test.** `test_an_alarm_that_is_set_in_a_pause_outlasts_it`, which fails without it.
