# A killed client's returned refs (open)

Subject: Scheduling, retries and cancelling

**Found by** a model that traced a recorded run. After a client was killed, a task whose parent had returned waited 75 s for a finished sibling, and was then ended. The manual said that such tasks run to their end.

**Cause.** The sibling's ref had passed to the client while it was pending. Nobody may read such a value before its last owner has it ([106](106-receipts-for-returned-refs.md)), and it is dropped if no receipt comes.

**Why it is open.** No fix was built. These were weighed by reading:
- Count a closed connection as a receipt. A live client's connection closes too, through a proxy or when it takes a node for silent. It then dials again, and runs the call if the value has gone. The ref would have two values.
- Forbid a client that has lost a channel to run the call again. It would then lose a ref that it holds, which is worse than ending a dead client's work.

A fix needs proof that the client will never return, such as an end of its life that the voters have stored.

**Test.** `test_a_killed_clients_returned_tasks_run_to_their_end` is expected to fail.
