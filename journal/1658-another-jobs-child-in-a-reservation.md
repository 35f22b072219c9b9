# Another job's child started in a waiting task's memory

Subject: Memory

**Found by** a model, in [739](739-a-short-wait-lost-a-reservation.md), which left it open. This narrows it.

**Cause.** A node cannot see what its waiting tasks wait for. So it took any stalled child for the one that they need.

**Fix.** A task now carries whether a holder of memory can be waiting for it: an ancestor has a reservation, or some other task waits for it or an ancestor. News of such a wait goes down to the tasks that are already sent.
Only such a task starts in another job's reservation after two seconds. Any other does after a minute, as a holder may be waiting in a way that is not seen, such as for a file.
If both then fill their memory, the one that intruded is ended. That choice has no test.

Counting a holder that still gets results as running was rejected again, for 739's reason.

**Left.** A job whose parent has a reservation too still intrudes, though no cycle may exist. Knowing that takes a search for cycles across nodes.

**Tests.** `test_a_child_of_a_job_that_holds_nothing_stays_out_of_a_reservation`. `test_a_child_starts_in_the_reservation_of_a_task_that_waits_for_its_job` guards against a new stall, and passed before too.
The expected failure `test_another_jobs_child_stays_out_of_a_waiting_tasks_memory` now gives its parent a reservation.
