# A cancel took an eviction for the end of a task

Subject: Restarts, backups and recovery

**Found by** a model that tested [1352](1352-a-cancel-took-silence-for-an-answer.md). A node's own process was frozen. The command waited for its eviction and said "Cancelled", while the task wrote on.

**Fix.** Each owner says where the cancelled tasks were. If one of those nodes does not answer, the command fails and names it, evicted or not.

**Left.** If the node was evicted before the cancel, the task has been retried elsewhere, and the old attempt runs on until the node wakes: `test_a_cancel_ends_an_attempt_under_a_frozen_node_that_was_evicted_before`.
From outside that is a dead machine. A watchdog on the machine could end such workers, but it cannot know of an eviction, and would kill the tasks of a lone node after every Ctrl-Z. It was not built.

**Kept on purpose.** A cancel still waits for every silent node. A task whose parent has ended may be known only there, so an early answer would be unchecked.

**Test.** `test_a_cancel_fails_if_the_tasks_node_is_evicted_before_it_answers`.
