# Stored cancels were missing from an interim group

Subject: Restarts, backups and recovery

**Found by** a model that tested [1529](1529-cancels-are-stored.md). A suspended client woke while saving waited for a voter, and its cancelled job ran again.

**Cause.** The interim group began its roster without the orders.

**Fix.** It takes them over. My first build still failed: the roster "as of the end of the log" skipped every entry about jobs, and a cancel is one.

I took a restore to have the same bug, but that case passes on the old build, as the backup's row was never removed. Its orders had the old log's indexes, which are now reset so that the list stays in order.

**Test.** `test_a_stored_cancel_reaches_its_client_from_another_group`.
