# A task that raises passes its children up

Subject: Refs and large values

This entry is model-made.

**Problem.** In a saved job a task that returns [waits for its unread children](2491-a-saved-job-ends-when-its-tasks-have.md), and one that raises does not. So after `audit.remote(); raise Declined`, a caller could catch the error and the job could succeed, while only the raiser's node knew of the audit. It was lost with that node.

| option | verdict |
|---|---|
| The raiser waits too | Reasoned. `get([a, b])` would no longer fail when `a` does, and a `GetTimeoutError` would wait for the task that it gave up |
| It waits only for children that it never waited for | Reasoned. `for ref in refs: get(ref)` would still wait for all the rest, and hang on those that hang |
| The caller borrows each child's end, and is retried if that is lost | Reasoned. It needs a list on each attempt, and a second way up for an error that reaches a later owner |
| **The error carries the children, as returned refs** | Built |

**The rule.** The node adds each unfinished child's end to the refs of the error. Its pickle names none of them, so no program sees them. From there they are returned refs: the caller's node can run them again, and the caller joins them if it returns, or passes them on if it raises too.
No error is delayed. A job that succeeds has run the children of every task whose error it saw.

The earlier trial that passed all children up this way broke 8 of 3,600 seeds, by leaks and by copies of paused tasks. By reading, a copy needs a retry: that adopts the paused child, whose old ref then reads as lost, and its later owner runs it again.
So an attempt that is going to be retried passes nothing up. Its retry launches the children again, as before.

That trial also missed `num_returns=0`. Such a task's end now has a maker, and the code for inherited tasks goes by results and ends alike.

**Cost.** A task that catches an error and returns a fallback now waits for the children that the raiser left, as it already did for its own. Only a raising task of a saved job runs the new code.

**Left.** The children of a top-level task that raises are not waited for, as the job has failed. Nor are those of an attempt that is retried, or so many that their arguments would not fit in a message. Their loss is reported, as in a plain job.

**Test.** `test_an_unread_child_outlives_the_machine_of_a_parent_that_raised`. The simulation's saved jobs raise while their children run, so [its seeds](2921-nineteen-seeds.md#a-new-count) cover the passing up, though its workers do not join.
