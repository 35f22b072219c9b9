# A cancel names each node that was lately evicted

Subject: Refs and large values

**Problem.** An eviction does not end a frozen node's workers, so `cancel` names such a node. But only a task's owner noted that it had a task there. If that owner was lost too, the command said "Cancelled". A second `--user` had no jobs to ask about, and said that none ran.

**Rule.** For five minutes, a node that was evicted in silence is named whatever the job. After that the owners' notes still count, so no older case is lost.

**Rejected, on paper.** Telling other nodes what each node runs costs messages for every task. Naming such a node for ever would make every cancel fail on a cluster of spot machines.

**Cost.** In those five minutes the command exits with 1 for jobs that never ran there. `job.cancel()` returns as before.

**Left.** A firewall that resets connections looks just like a killed process, which must not be named.

**Tests.** `test_a_cancel_names_a_frozen_node_though_the_tasks_owner_has_died` and `test_a_cancel_names_an_evicted_node_on_which_an_earlier_attempt_may_run_on`.
