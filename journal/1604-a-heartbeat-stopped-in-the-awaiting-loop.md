# A heartbeat stopped in the awaiting loop

Subject: Holds, timeouts and races

**Found** by a model's review of [855](855-a-clock-below-python.md). A coroutine that renewed a lease stopped while another in its event loop awaited a paused task.

**Cause.** All of that loop's timers go by the task's clock.

**Fix.** The loop still wakes in real time, and then finds nothing due. In a pause, an `asyncio.sleep` is now ended there if it is in a `while` that has no way out, or one that depends on something else. That is the guess that is made for `time.sleep`.
Patching `call_later` was not built: it would cost every sleep, and needs a second timer.

**What it cost.** Such a loop makes more turns because of a pause, as one on a thread does. A heartbeat on uvloop, or one that rests in `wait_for`, still stops.

**Test.** `test_a_heartbeat_in_the_awaiting_loop_goes_on_through_a_pause`.
