# A `follow` had two arbiters, or none

Subject: The marker, steps and `follow`

Both were **found** by reading the code, and listed as known issues.

**Two.** A task has several results, and a saved job returns one. The step went with that result to the job's owner, and stayed armed on the others at the task's owner. Each could tell a reader to stop.

| option | why not, or why |
|---|---|
| Move the step whole, and disarm the other results | Their reader would pass in silence |
| Fail the step when they part | The usual case has no race, and landed rightly |
| The old arbiter passes each claim on to the new one | Chosen. It costs that reader one round trip |

If the results go to two saved jobs, the step raises `TaskFinished`.

**None.** A node that has just joined can read a saved result before the arbiter has told it that this is followed ([448](448-follow-misses-a-reader-on-a-new-node.md)). When it is told, it now looks for the value. If that has been read, the step fails. If not, its reader will ask.
This narrows the window, as a value that has been dropped by then leaves no trace.

**Tests.** `a_follow_has_one_arbiter_if_one_of_two_results_is_stored` and `a_node_that_hears_late_of_a_follow_owns_up_to_its_read`.
