# A large argument never reached its worker

Subject: Memory

**Found by** a model that tried [1650](1650-a-node-spills-before-it-ends-a-task.md). Four threads passed arrays of up to 25 MB. In 7 runs of 52 a node then ran nothing more of that client's, and its workers seemed to spin.
I suspected the spilling and a full disk, and failed to repeat it in 39 runs. It is older: the test below fails on dbaa961f too.

**Cause.** A short task was offered behind one whose argument was still going through the ring. No task began for three ticks, so the node took all the offers back, and sent the argument again, behind the first copy.
With each round the worker fell further behind. That this is what the seven runs met is inferred from their signs.

**Fix.** The first offer stays if its inputs are large and no task of that worker is running.

**Test.** `test_a_large_argument_arrives_amid_short_tasks`. It failed in 6 runs of 6 without the fix.
