# A task's pool acted as the operator

Subject: Operating and security

**How it showed.** A model-made tester of the operator's tools found it. Two engineers' tasks submitted one key from a process pool, and one got the other's result.

**Cause.** The pool's process connected by itself with the node's `$HOPSTEP_CLUSTER`, and so with `operator.pem`. Spawned processes, scripts and the `hopstep` command did too.

**Fix.** A worker puts its user in `$HOPSTEP_TASK_USER`, and the one function that loads a guest's credential refuses any other user's. A pool with no cluster named raises from `job()`, where it called a saved job unknown.

**Options not built.** Raising in a forked child misses `spawn` and a module that calls `init()`. Taking the variable from workers breaks modules that read it, and an operator's own pools.
This guards against accidents only: a task can unset the variable, as it can read `node.pem`.

**What failed.** The first version bound other clusters' credentials too, where the name means nothing. A second tester found that.

**Still open.** A child that is given only chosen variables, `$HOPSTEP_CLUSTER` among them, is still the operator: `test_a_child_with_chosen_variables_is_not_the_operator`.

**Test.** In `tests/cluster/test_roles_hold.py`: `test_a_tasks_child_connects_only_as_the_tasks_user`.
