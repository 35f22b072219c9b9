# A task's budget goes with it

Subject: Refs and large values

**Problem.** A task's deadline and retries were counted by whoever held it, and began again with the next. That gave three wrong effects.

**A saved job's deadline** began again under its next owner. The store now keeps when a job with a deadline was saved, by the group's clock ([150](150-the-groups-clock.md)), and gives the next owner what is left.
A new leader goes on from the log's last time, which could be a minute old. So the leader now writes the time each second while such a job runs. The clock can still be slow by an election, and is never fast.
A job that has been debugged loses the row, as pauses do not count. The next owner keeps the deadline still while it waits for a surviving attempt, or a job that had ended in time would be failed for the takeover's own delay.

**A task started after its deadline's error,** if it had waited in a stalled node's socket: the time that is left counts from when it is read, and `Late` was behind it.

| option | result |
|---|---|
| Ask the owner first for any task with a deadline, after any gap of 100 ms between turns | A model's trial passed the test. But every request to an idle node would pay a round trip |
| Use the driver's own notice of a stall | On paper: an idle node sleeps for a second, so it misses stalls of up to 1.5 s |
| **Ask only if the gap is as long as the time that is left** | Taken. On an idle node only deadlines under a second pay |

**A returned ref's retries** began again ([2284](2284-a-returned-refs-retries.md)). The count now goes with the ref, and each retry is told to the later owners, and waits for the first one's answer.
That costs little, since the value could not be read without that owner. A debugged task does not wait.

**Left.** A saved job's own retries are not stored, as that is a write through Raft before each, and a new command in the log. If an owner and the next are lost together, the third may have missed a retry.

**Tests.** `tests/runtime/test_task_budgets.py`. Of 20,000 fresh seeds, one breaks a rule with this and the two entries before it, and that one did before.
