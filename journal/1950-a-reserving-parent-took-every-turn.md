# A reserving parent's batch took every turn

Subject: Memory

**Found by** a model that tested 7fa9dcc3 from outside. A parent with `memory=` of 64 MiB ran children of 700 MiB. Another user's 1,400 MiB had not started on a node of 2 GiB after 170 of them.

**Cause.** A child may pass the task whose turn it is if its job had a reservation earlier, as that one may be waiting for the child.

**Fix.** It gives way if its own job's later tasks are all that keeps that task out.

**My first version** gave way whenever the earlier reservations left room. A model that tried it had a third job's later task in the way, and each child then waited 2 s beside free memory.

**Left.** Two such batches can still keep the task out between them, by reading. So does a parent that is itself in the way.

**Tests.** `test_a_reservation_passes_a_batch_whose_parent_has_one` and `test_children_pass_a_reservation_that_another_task_keeps_out`.
