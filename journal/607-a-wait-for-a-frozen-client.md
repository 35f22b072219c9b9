# An adopted task was charged for waiting on a frozen client

Subject: Holds, timeouts and races

**Found by** a model, in the simulation (seed 18305 and storm 1100162889 at 3ff62c0). A task that had been paused asked its client for a value, and the client froze for over 30 s. On waking it retried the task, which adopted the old attempt.
That attempt's `get` or `timeout=` then fired at once, and its callers' did too.

**Cause.** The wait stayed open across the adoption, with the whole freeze on its clock. With no debugger the attempt ends with its channel, and the retry asks afresh.

**Fix.** At an adoption, a wait that had come to a lost ref begins again: its timer is whole, and its task's clock goes back to where the wait began.

**Test.** `an_adopted_task_is_not_charged_for_its_wait_for_a_frozen_client` in `crates/sim/src/scenes/adoptions.rs`.
