# A task's calls were never held back

Subject: Memory

**Found** by a model tester. A task that fed a slow actor put 1,500 MiB on its node's heap.

**Cause.** An overloaded node blocks a task by its children, and calls are none.

**Fix.** Its calls that wait on that node count too, except an actor's calls of itself, which wait for it.

**Test.** `test_a_task_that_feeds_a_slow_actor_is_held_back`.
