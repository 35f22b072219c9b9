# A task started after its deadline, as its node thawed

Subject: Scheduling, retries and cancelling

**Found by** a model tester, who stalled a busy node for 1.8 s. Some tasks began a second after their client had `DeadlineExceededError`. It depended on the moment of the stall.

**Cause.** A turn read the clock once, at its start. A node that was frozen within a turn judged all that it read afterwards by the old time, and only the node judged.

**Fix.** An offer carries its deadline by the machine's clock, and the worker looks just before the call. No moment of a freeze gets round that, and it also covers a frozen worker, and an offer that waits behind a long task while the node is frozen. A debugged task's offer has none, as a pause can move it. If a task is attached after its offer and gains time, it is placed again, at no retry's cost.

The node also reads the clock again after it has read its sockets or its rings, so a result that was made late is not judged by the time before a freeze. That costs two readings of the clock a turn.

**Test.** `test_a_worker_that_thaws_past_a_deadline_does_not_call_the_task`, which has no race. The second reading has no test, as nothing outside can choose the moment.
