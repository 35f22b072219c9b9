# A cancel of a deep task was lost with a node

Subject: Scheduling, retries and cancelling

**Found by** the model that wrote [1052](1052-a-cancel-by-lineage.md), which left it open. A task over 16 deep was cancelled as its node was lost, and a descendant whose parent had ended ran on.

**Cause.** A task named only its outermost 16 ancestors.

**Fix.** It names its nearest 48 too, and trails are matched as tasks are. So the depth no longer counts, only how many generations in a row were lost.

**Cost.** Up to 512 bytes for each task, where it was 128.

**Left.** Over 48 generations in a row on lost nodes, below a task that is over 16 deep. `test_a_deep_tasks_cancel_is_not_lost_with_its_node` now shows that.

**Test.** `test_a_tasks_cancel_is_not_lost_with_its_childs_node`, at depth 70.
