# A step fails because a node with no part in the job stalls

Subject: The marker, steps and `follow`

**Found** by a tester who read the code (model-made), on 0.4.0.

**How it showed.** In a job that had had a retry, `pause` on a task whose parent had ended raised `MachineLost` while an unrelated node was frozen for 2.5 s.

**Cause.** The attach asks every node whether it has a retry of that task, and waits a second. A node that had not answered counted against the stop at once.

**Fix.** If only that silence speaks against a stop, the session keeps the task paused and unshown, and judges it again every 50 ms. It ends with the node's answer, with its eviction,
or `ACK_WITHIN` after the question, so the error still comes within 5 s.

**Options.** Putting off `on_paused` itself, as is done for a catch during a sweep, was rejected: the session would not hold the pause meanwhile, and could later show one whose worker had died.
A catch's match still does not wait, as holding it spends the catch.

**Test.** `test_a_step_outlasts_a_stall_of_a_node_with_no_part_in_the_job`, which fails on 0.4.0.
