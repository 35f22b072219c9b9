# A standby for unread tasks

Subject: Scheduling, retries and cancelling

This entry is model-made.

**Problem.** A task that nobody reads was lost with its ended parent's node ([2027](2027-an-unread-child-is-lost.md)), with the owner of a ref in its arguments ([2285](2285-an-unread-childs-borrowed-ref.md)), or with a node to which such a ref had been handed back ([2280](2280-a-ref-that-was-handed-back.md)).
So was a saved job's, below a raiser that is retried or is at the top. These and [an actor's refs](3651-a-standby-for-an-actors-refs.md) have one cause: no retry from above repeats them.

| option | verdict |
|---|---|
| Pass them up as returned refs | It leaked and copied paused tasks ([2491](2491-a-saved-job-ends-when-its-tasks-have.md)). A chain of them would also wait for a client's receipts, and end with a killed one |
| The peer above keeps their calls, and looks at them only after an eviction | A finished task that another needs would run again. A laptop would get the arguments |
| Hold the parent's verdict until they are safe | A wait that the debugger's holds do not know |
| **They get a standby, 5 ms after the parent's end** | Built |

**The rule.** The standby gets each task's call and a private end, so that no result travels unless another such task needs it. The parent's node also fetches the refs that those calls have borrowed. A task whose returned ref is dropped gets one too.
The standby reports a task that has no retry left. The peer above still reports the rest if the node is lost before the standby has them, or together with it. The two are different peers where they can be, so one more loss no longer hides the report.

**Costs.** The calls' arguments go to a second node, 1 MiB or 128 tasks every 5 ms. A task that ends sooner pays nothing, and nor does a cluster of one node. A task that had just finished can run again, as any can.

**My first version** dropped the task at its standby at once, as the end was given to it a moment too late. The new seeds showed that only once in 1,000, as an evicted node runs on there and ends its tasks itself.

**Left.** A debugged task gets no standby. A ref in the arguments is still lost with its owner while it is pending.

**Tests.** `tests/runtime/test_lost_children.py`. Two of its tests asserted the report of a loss, and now assert the booking. The report is tested with tasks that have no retries.
