# A future that frees a slot (open)

Subject: Scheduling, retries and cancelling

**Found by** a model, testing 0.4.0 from outside. Twenty tasks each kept `ref.future()` of a shared stop signal, and computed. Up to 15 ran at once on one slot, where the manual allows four.

**Cause.** A future is a wait from when it is made, whatever its task then does.

**The attempt.** A future kept the slot if its ref was another task's, and freed it only for the task's own children. The expected failure then passed. But two plain programs, which work today, hung on a node with one slot.
Each gives a task the ref of a producer that is still to start. One polls `done()` with a sleep, and the other waits on a queue that a done-callback fills. The consumer held the slot that the producer needed. It was not kept.

| other option | verdict, from reading |
|---|---|
| Free the slot only in `result()` and `await` | The same two programs call neither while they wait. |
| Take the slot back while the task uses CPU | A poll with no sleep would hang in the same way. |
| Let the awaited task start with no slot | Its own children would still find none. |
| Have pollers hold slots only against other calls of their function | The likeliest. It needs a new kind of deferral, and hangs tasks that wait for each other to begin. |

A node cannot tell a task that computes beside a future from one that spins on it. Guessing wrong one way oversubscribes a core, and the other way hangs a job.

**Test.** The expected failure `test_tasks_that_work_beside_a_future_keep_to_the_slots`.
