# A crash below an argument spent a key

Subject: Restarts, backups and recovery

**Found by** a model that tested [1431](1431-a-failed-argument-spent-a-key.md). An argument's task let its child's `WorkerCrashedError` pass, and `submit` stored that as the task's own exception.

**Fix.** A packed exception names the cluster's own error that it is or was raised from, within eight links. `submit` treats such an argument as one that the cluster failed.

Raising every error of an argument is simpler, but released programs get a task's own exception from `result`, and that is no passing condition.

**Left.** A task that catches a crash and later raises something unrelated has made that its own error. An error that was only raised while handling a crash, with no `from`, loses the link after one more task.

**Tests.** `test_a_crash_below_an_argument_leaves_the_key_free`, `test_an_arguments_own_exception_is_the_jobs_result`.
