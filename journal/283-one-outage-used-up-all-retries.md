# One outage used up all of a task's retries

Subject: Scheduling, retries and cancelling

**Found by** a model, testing 0.4.0 from outside. Clients that reached no node for 22 s got "lost with machine n0" for tasks that had never run.

**Cause.** Each of a client's channels ends 15 s after its own last ping, so they end one by one. The retry went to the next channel that was about to end, and each cost a retry.

**Fix.** The client numbers its outages, and a task pays for each only once. An outage lasts until 15 s after a gateway has answered, since the nodes have ended
their side of the channels meanwhile, and the client finds that out one node at a time.

| option | verdict |
|---|---|
| Send nothing while there is no gateway | The first plan. It leaves the backup, which goes out before the outage is known, and the stale channels after it. |
| Call a node quiet when a ping goes unanswered | In a large cluster there is always a node with no channel yet. |
| Charge only if the node was evicted | A task with `max_retries=0` may have run, and must not run again. One that takes down a cluster of one would loop for ever. |
| Charge nothing if the `Run` was never acknowledged | It may have arrived all the same, and a message that breaks the channel would loop. |

The first version of the test passed on 0.4.0: its tasks were spread over every node, so all went quiet at once, and there was nowhere to send a retry.

**Test.** `test_one_outage_costs_a_task_one_retry` in `tests/runtime/test_task_outages.py`. It fails on 0.4.0 in 4 runs of 4.
