# A cancel missed a task whose ref was returned to an ended parent

Subject: Scheduling, retries and cancelling

**Found by** a model that tested the release from outside. On one node, with no fault, a task three below a cancelled one went on writing rows.

**Cause.** Returning a ref within a node changes its task's launcher. The task then left its old trail, and an ended launcher takes no children.

**Fix.** A trail keeps each of its children until that ends. See [1439](1439-cancels-by-trail-and-lineage.md).

**Test.** `test_a_task_whose_ref_was_returned_to_an_ended_parent_is_cancelled`. The same program with `shutdown` in place of `cancel` was right before.
