# The checks filled the disk

Subject: Tests and their reviews

**Found by** CI.

**How it showed.** `values_of_100_mb_evict_nobody` got a refusal for its job, and later every `hopstep up` failed at once, from the middle of the run on.

**Cause.** Inferred, as the log shows neither the refusal's text nor the disk: a store refuses a job only when it or its disk is full. Incremental builds with line tables took most of 10 GB, and two new tests left over a gigabyte of stores each.

**Fix.** `.ci/run` builds with no incremental state and no debug information, and prints the free space after each stage. The store's tests delete their stores.

**A wrong fix.** I first had pytest delete every passing test's folder. Many tests open a gate file as their last act, and the folder went before the waiting task saw it. Such a task, whose parent had ended, then kept a slot
of the shared cluster for good, and four later tests timed out. A plug-in that listed the running tasks after each test showed it.

**Three other failures.** `test_a_jobs_code_counts_towards_its_limit` wanted exactly 900 MiB, and the tests' own modules, which count as code, can make that 901. `test_ctrl_c_spares_a_node_that_a_script_put_in_the_background` failed whenever pytest was itself a shell's background job, which ignores `SIGINT`; the tests now restore it.
`test_a_frozen_client_causes_no_second_copy[0]` once failed five times in a row on a machine full of leftover nodes. It then passed 25 times of 25, also beside busy loops, and I never found why it had failed.

**A find on the way.** That task outlived its client, though the manual says that `shutdown` ends a client's unfinished work. 0.4.0 does the same. It was [mended later](665-work-outlived-its-client.md).
