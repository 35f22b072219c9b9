# What no design takes out of a pause

Subject: Holds, timeouts and races

This was written for the clock of [1021](1021-plain-readings.md), which was then taken out. Its arguments hold, but the cases that it calls mended by 1021 are open.

Promise 3 names the timeouts that a pause stops, and says that every other fires as usual. Promise 4 lets a pause decide some other race, if an undebugged run on a slower or faster machine could give that result.
The rows below are of those kinds, and now share one line of the known issues. Each keeps its failing test.

## Timeouts that a slower child fires too

These programs were run with no debugger, and a child that takes 5 s. Each gave the answer that it gives after a pause of 5 s.

| program | answer | why no rule puts it off | test |
|---|---|---|---|
| A `while` that counts, a `for` on an `Event`, and a coroutine under `wait_for`, that poll for a file | Gives up | [Work and supervising loops make the same calls](1021-plain-readings.md) | `test_a_poll_of_any_shape_outlasts_a_pause` |
| A deadline by `time.time()` | Passes | Tokens and signatures need the time of day | `test_a_deadline_of_any_kind_outlasts_a_pause` |
| A daemon watchdog | Fires | It makes the calls of a daemon heartbeat, which must go on | The same |
| A socket's timeout | Fires | Nothing says who is at the other end, and a timeout on an outside service must fire | The same |
| A client's `Event.wait` | Gives up | Its threads may be the ones that drive the session. Putting that off [hung a test](855-a-clock-below-python.md) | `test_a_clients_wait_on_an_event_outlasts_a_pause` |

## Delays

These cost only time, as a slow machine does. In each, the opposite choice gives a false timeout or a second copy to a program that makes the same calls.

| what waits | its double | test |
|---|---|---|
| The first `Timer` of a heartbeat | A watchdog | None. It is only in [the patch that was taken out](1021-plain-readings.patch) |
| One of a retry's next saved jobs | [The paused job, with a new key and time](1023-a-new-key-is-no-proof.md) | `test_a_retrys_unrelated_job_is_not_held_by_a_pause` |

## Work that seems quicker

[856](856-false-timeouts-at-one-remove.md) has the undebugged runs of seven. Their tests are `test_anothers_job_that_ends_during_a_pause_still_misses_a_deadline`, `test_a_pause_stops_no_timeout_on_unrelated_work`,
`test_a_parent_that_works_beside_a_paused_child_times_out`, `test_work_after_giving_a_held_future_a_callback_counts_in_a_race`, `test_a_pause_decides_no_race_between_a_pools_gets`,
`test_a_clients_races_leave_out_a_pause` and `test_a_slot_that_a_pause_frees_decides_no_race`. Two more were only reasoned.

- A loop that looks like a poll takes no time, as if its rival were slower (`test_a_loop_that_looks_like_a_poll_counts_in_a_race`).
- On Python 3.11 tracing slows every call, by an amount that can only be [estimated](393-a-refund-in-proportion.md). The estimate is generous, so a task does the work of a faster machine within its timeout
  (`test_a_breakpoint_that_is_never_hit_changes_no_timeout_of_pure_python`). A mean one would give false timeouts. Python 3.12 has events for single lines, and 3.11 has none.

# Rows that keep lines of their own

**A retry's call that cannot be shown to be the same.** Promise 3 makes a call with other arguments another task, which waits out the pause and then runs. The retry's refs are other arguments unless shown equal.
With no debugger the child of a crashed parent runs again too: a child that put and printed a pending ref ran twice.

- A ref that others may have read, and whose value died with its owner, has nothing to be compared with. To adopt anyway could mix two values of a random task.
  One case could be narrowed: a `put` that the task has shown to nobody could have its refs replaced. That was not built.
- Kept text is in the task's memory, and the retry [can take its own ref's text](870-ids-that-a-retry-can-repeat.md) before anything says which old ref that is.

**The order of a `set` of refs.** A ref's hash is fixed at its launch, before anything says which old ref it stands for, so a retry in another order has other hashes.
To refuse the adoption would run again each task that has had its refs in a `dict`. One hash for all refs would make a `set` quadratic. Python promises no order for a `set`.

**Refusals after an attach.** Promise 2 allows an explicit error in place of a landing that is not exact, and promise 1 keeps production from recording what would decide these.
A returned ref's earlier owners may have had it read, and keep no record once they have dropped it. A task whose parent has ended does not know which attempt was above it.

**A shared worker's thread that no task owns.** After an attach that worker runs production too, and the thread may be production's. Promise 6 forbids stopping it, and on Python 3.11 even an event would need it traced.
