# A neighbour's crashes used up retries

Subject: Memory

**Found by** a model that tested da515c39 from outside. On a node with three quarters of its memory in use, tasks with `shares_process` that only waited ended with `WorkerCrashedError`.

**Cause.** One flag said that a task had lost a process, whether it was the culprit or not. A crowded node ignored that flag, and only the first such retry was free.

**Fix.** A culprit runs alone. A bystander shares again only if 16 tasks of its own job wait on a crowded node, and then only with that job's other bystanders. It is charged only for attempts that ran alone, and runs alone after four losses.

To give every bystander a process at once was rejected: one crash beside thousands of waiting tasks would need thousands.

**My first version** still charged the second loss. When several tasks are running at a crash, the node cannot name the culprit, which then comes back among the bystanders. The test's case with one job showed that.

**Cost.** A job's first 16 bystanders each take a process on a node that is already crowded. That probably ended the test's large task once, on a node of 1 GiB. Its node now has 3.

**Test.** `test_crashes_on_a_crowded_node_cost_neighbours_no_retry`.
