# Saved results ended another user's task

Subject: Memory

**Found by** a model that tested 7fa9dcc3 from outside. Six saved results of 100 MiB took a node of 1 GiB to 1,006 MiB of its own. A task within its `memory=` was ended.

**Cause.** A node cannot [spill](1650-a-node-spills-before-it-ends-a-task.md) what is on its way to the store, and then ended whichever task was left.

**Fix.** A task within its reservation is ended only if the workers alone are over the limit, or the machine or container is full. That covers any other memory of the node's too.

**Left.** The node passes `--memory` meanwhile, and tasks with no reservation can still be ended for that. Where the results' copies are was not traced.

**Test.** `test_saved_results_leave_a_task_its_reservation`. Its first version, with a smaller task and four results, passed without the fix.
