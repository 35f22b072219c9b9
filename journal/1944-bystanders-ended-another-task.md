# Bystanders' processes ended another task

Subject: Memory

**Found by** a model that reviewed a changed test ([1512](1512-six-more-testers.md)). [1656](1656-a-neighbours-crashes-used-up-retries.md) had caused it.

**My first fix** let bystanders share a process while memory is short, whatever their jobs. The test still failed in 5 runs of 5: all twenty were crashed four times together, and then each ran alone.

**The deeper cause** is older. A node names a crash's culprit only if no other task was running. But it first dropped the dead process's waits, which made every waiting task count as running.
So the culprit came back among its victims. 1656 had seen that, and taken it for tasks that really ran together.

**My second fix** dropped the waits afterwards, so the running task was named. A model that tried it crashed the process from a waiting task's thread, and the innocent one paid a retry.

**Fix.** The task that had the slot is a *suspect*. Its retry is free too, but runs alone. The other bystanders share while memory is short.

**Left.** A waiting task whose thread crashes each time still sends its neighbours to a process each, after four crashes.

**Tests.** `test_a_waiting_tasks_crash_costs_the_running_one_no_retry` and `test_bystanders_processes_leave_another_task_its_memory`. `test_crashes_on_a_crowded_node_cost_neighbours_no_retry` has its 1 GiB again.
The five tests that came from `test_known_neighbours.py` have their first sizes and waits again.
