# Stored cancels were missing from an interim group and a restore

**Found by** a model that tested [1529](1529-cancels-are-stored.md). A suspended client woke while saving waited for a voter, or after a restore, and its cancelled job ran again.

**Cause.** Both began their rosters without the orders.

**Fix.** Both take them over. My first build still failed: the roster "as of the end of the log" skipped every entry about jobs, and a cancel is one.

**Test.** `test_a_stored_cancel_reaches_its_client_from_another_group`.
