# A shutdown started a task again

Subject: Scheduling, retries and cancelling

**Found by** a model, in a recorded run. A task whose parent had returned waited for one of the client's refs. As the client shut down, a second attempt began, and repeated its effects.

**Cause.** The ref is lost at once, and such a task is ended 250 ms later. Meanwhile its owner retried it for the lost ref.

**Fix.** An owner that has heard of the shutdown gives no such retry.

**Left,** by reading. The verdict can overtake that news if it comes from a third node.

**Test.** `test_a_shutdown_starts_no_task_again`.
