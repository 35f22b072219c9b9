# A sweep over `env_vars` left a fork server for each value

**Found by** a model's script for [294](294-memory-that-the-limit-missed.md), which passed on 0.5.0 and failed again. 250 tasks in a row took 1,387 MiB on a node of 1,024.

**Cause.** A server ends only once it has no worker, and each task left an idle one. I did not trace why 0.5.0 passed.

**Fix.** A client keeps only a few idle workers with other variables than its newest, as it already did for other code. The sweep now takes 133 MiB.

**Cost.** A client that goes round more sets of variables than its node's slots plus five starts a process for each call.

**Test.** `test_a_sweep_over_variables_leaves_few_processes`.
