# Calls were lost with an ended task's node

Subject: Actors and resources

**Found** by model testers. A task returned `desk.book.remote()` and its machine was lost. The booking was made, but the ref was lost. Another sent 400 rows and returned, and 272 were dropped from the mailbox with no word.

**Cause.** A call is owned by its caller's node and was abandoned with it. Unlike a task it cannot pass to a later owner, which would have to run it again.

**Fix.** As a task ends, or returns a call's ref, its node tells the actor's, which then runs those calls even after that node's eviction. For a returned ref it keeps the answer for 15 s, and the reader has a second loan that names it. It gives the answer out only after the eviction, since a live owner may still cancel or retry the call.

At first the node was named only in the result, and the fix worked by luck: a task's first call is often returned before its node knows where the actor is. So borrowers are also told when the call is sent, and as they come.

**Not chosen.** Holding the task's result until its calls end deadlocks a call that waits for the reader. Running every evicted caller's calls would repeat more of those that a retry makes again. Passing calls on as tasks needs a claim on the mailbox by each later owner, and was too large for now.

**Cost.** One message for each call that is unanswered as its task ends. A plain task pays one test of an empty set.

**Left.** Calls that had not reached the actor's node are lost as before, and so are debugged ones.

**Test.** `tests/runtime/test_calls_of_ended_tasks.py`.
