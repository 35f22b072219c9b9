# A caught task's test raced a cold start

Subject: Tests and their reviews

This entry is model-made.

**Problem.** `test_a_caught_task_changes_no_answer` failed when it ran alone on busy cores. A task that does nothing ended after one that sleeps for 2 s, or missed a timeout of 2 s. It was taken for a pause that had leaked into the task's clock.

**Cause.** The audit log showed that the task was *caught* 4.5 s after its launch, so the time had passed before the pause. A parent's first two children start on its own node. The third goes to another, where the first worker must import the test's module.
With a lighter module and no session, that child started 0.6 to 1.3 s after its siblings, in each of eight runs. In the whole file, the tests before it have warmed the nodes.

| four processes on two cores, beside a build | failed |
|---|---|
| The test as it was | 9 of 16 |
| Its first two jobs, with no session at all | 5 of 8 |
| The test, after each node has started twelve workers | 0 of 8 |

So the test asked for an answer that an undebugged run does not give. It now starts the workers first. Its limits, its pause and its answers are unchanged. With two processes and no build, the old test passed 8 of 8.
