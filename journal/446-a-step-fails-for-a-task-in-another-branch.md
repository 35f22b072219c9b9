# A step says that a running task has finished, because another branch was retried

Subject: The marker, steps and `follow`

**Found** by a tester who read the code (model-made), on 0.4.0.

**How it showed.** A task had outlived its parent. Another branch of the job had raised once, and its retry called the same function at the same depth.
`pause` on the first task raised `TaskFinished`, though that task was running and nothing repeated it.

**Cause.** An attach cannot learn who launched a task whose parent has ended. So the session took any call below a retry with the same depth and function for its possible copy.

**Fix.** Every `Spec` carries `callers`, a hash of its ancestors' function names. A copy has the same one, so only such a call is a rival. It costs one short hash for each launch
in a task, and up to five bytes on the wire.

**Options.**
- Compare the calls' arguments: a copy may have a new time or seed, so a difference proves nothing.
- Note only the parent's function, at the owner, with nothing on the wire: it fails as soon as the branches differ higher up.
- Carry a Bloom filter of the ancestors' task ids, and ask whether the retried task is one: this would also tell apart two branches with the same functions. But an adoption
  changes a task's ancestors and not its descendants' filters, which could then show a stop beside a true copy. Not built.

**Left.** Two branches that go through the same functions are still not told apart. The error then says "may have made the same call".

**Test.** `test_pause_does_not_say_that_a_running_task_has_finished`, which fails on 0.4.0.
