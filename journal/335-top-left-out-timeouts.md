# `top` left timeouts out of its percentiles

Subject: Operating and security

**Found by** a model, testing from outside. Half of a function's attempts ran into their timeout of 1 s, and its P99 was 12 ms.

**Cause.** An attempt's time came only from its worker's report, and one that times out makes none.

**Fix.** It counts as having run for its timeout. An attempt whose worker crashed still has no time, as the node does not know when it began.

**Test.** `test_an_attempt_that_times_out_counts_as_slow` in `tests/cluster/test_top.py`.
