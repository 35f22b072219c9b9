# A client's await was charged for an earlier pause

Subject: Holds, timeouts and races

**Found** by a model's [check](1306-a-check-of-pauses-beside-deadlines.md). `asyncio.wait_for(ref, 1)` in a client raised if it began after the resume.

**Cause.** Its timers were held only for the part of a pause that the `await` saw.

**Fix.** The hold is longer by the result's lag as the `await` began. Each `await` gets that, so a client that polls this way waits that long for each timeout until the result comes.

**Left as it is.** A `get(timeout=)` on the thread that drives the session counts from the call. That thread has usually spent the pause at the stop, so with no debugger it would have asked that much sooner.

**Test.** `test_a_clients_await_is_not_charged_for_an_earlier_pause`.
