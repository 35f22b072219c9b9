# Many small tasks escaped the limit

Subject: Memory

**Found by** a model that tested da515c39 from outside. Twenty tasks of 50 MiB kept 950 MiB on a node of 512.

**Cause.** No task was ended unless one had 64 MiB.

**Fix.** 16 MiB is enough once the workers alone are over the limit, if tasks that are not waiting have most of that. The same twenty now keep 450 MiB.

**My first version** had no word about waiting. A chain too deep for its node then got `OutOfMemoryError` after many retries, in place of the refusal that names `shares_process`. An older test caught that.

**Test.** `test_many_small_tasks_keep_to_a_nodes_memory`.
