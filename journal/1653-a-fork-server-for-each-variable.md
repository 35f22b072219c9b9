# A sweep over `env_vars` left a fork server for each value

Subject: Memory

**Found by** a model's script for [294](294-memory-that-the-limit-missed.md), which passed on 0.5.0 and failed again. 250 tasks in a row took 1,387 MiB on a node of 1,024.

**Cause.** A server ends only once it has no worker, and each task left an idle one. I did not trace why 0.5.0 passed.

**Fix.** A client keeps 32 idle workers with other variables than its newest, and one for each slot. The sweep now takes 584 MiB.

**My first version** kept four, as for other code. A model that tried it found that 120 calls which went round eight values took 22 s, where they had taken 1.4: each started a server.

**Cost.** That still befalls a client that goes round more than about 35 sets on one node.

**Test.** `test_a_sweep_over_variables_leaves_few_processes`.
