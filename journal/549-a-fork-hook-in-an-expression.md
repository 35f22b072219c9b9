# Beside loguru, each expression printed a traceback

Subject: Looking at values

**Found by** a model, trying ordinary programs on 0.5.0. 0.4.0 has it.

**Cause.** The copy runs the `after_in_child` fork hooks, and loguru's frees a lock that its `before` hook takes. That one is not run, as it would be the job's code in the job's process.

**Fix.** What those hooks raise is ignored in the copy. They must still run, as `logging` and `threading` renew their locks there.

**Test.** `test_an_expression_prints_nothing_for_a_fork_hook_that_frees_a_lock`.
