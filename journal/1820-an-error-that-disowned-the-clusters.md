# `submit` took an argument's own error for the cluster's

Subject: Restarts, backups and recovery

**Found by** a model that tested [1527](1527-a-crash-below-an-argument.md). An argument's task caught a timeout and raised `ValueError() from None`. `submit` raised that and saved nothing, where 0.5.0 saved it.

**Cause.** The search for the cluster's error followed `__context__` even when it was suppressed.

**Fix.** It follows the links that Python's traceback shows.

**Cost.** A task that hides a crash behind `from None` has made it its own error, and so spends the key.

**Test.** `test_an_error_that_disowns_the_clusters_is_the_jobs_result`.
