# Cancelling a future charged its task for the future's result

Subject: Holds, timeouts and races

**Found by** [the timed seeds](398-timed-seeds.md). After a pause, a task raced two futures, cancelled the loser, and then ran out of its `timeout`.

**Cause.** The loser's result was already here, and waited for the task's clock to reach its time. Closing a request moves the clock to the time of its results, and a cancelled one was closed like any other.

**Fix.** A future that is closed before its turn has waited for nothing (`catch_up` in `agent/src/race.rs`).

**Tests.** The timed seeds: the fix took their failures from 74 to 69 in 3,000. `cancels_a_future` in `tests/debugger/test_result_times.py` has the shape on real processes.
