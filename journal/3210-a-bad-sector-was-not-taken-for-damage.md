# A bad sector was not taken for damage

Subject: Saved jobs and their store

**Found by** a model tester. One of three voters had a store with an unreadable block. It exited at each start with "I/O error".

**Cause.** Only wrong or missing bytes counted as damage.

**Fix.** EIO from a read does too, so the store is renamed and fetched anew. A failed write or sync does not. If the fault was a passing one, the renamed store is still whole.

**Test.** `test_a_store_with_a_bad_sector_is_set_aside_and_fetched_anew`.
