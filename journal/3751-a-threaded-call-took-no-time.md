# A threaded actor's call took no time during another's pause

Subject: Holds, timeouts and races

**Found by** a model tester. With `quick` paused, `slow` (2 s) won a `wait`, and met a timeout of 1 s.

**Cause.** Every call has its actor's pace, since any may be waiting for a lock that the paused one holds. So a call that ran through a pause was dated as instant.

| option | why not, or why |
|---|---|
| Keep the other threads still | Not built. It ends two stops at once, leaves threads still with locks, and does nothing for a call that is blocked in a socket |
| Give each call its own pace | A call that polls for the paused one, or waits for its database lock, would time its caller out |
| Charge a call that *ends* during a pause for its work in that pause | Chosen. Such a call has shown that it did not need the paused one |

The worker knows how long the thread worked and how long it waited, and says so before the answer. The call's clock then skips that far.

**It brought a bug,** which a model tester found. A call that waited for the paused one's file lock ended just after the resume, before the worker's clock had heard of that. It was charged the whole pause, and its caller timed out.
Now the tracer must still have a stop, and no more is charged than the time since a stop last began or ended. So nothing is charged while the actor only waits for a paused task.

**Left.** A call that works or blocks in a socket *past* the resume still counts the pause as no time. A sleep that does so is put off, as before.

**Tests.** `test_a_call_that_ends_during_anothers_pause_keeps_its_length` and `test_a_call_that_waits_for_a_paused_calls_file_lock_is_not_charged`.
