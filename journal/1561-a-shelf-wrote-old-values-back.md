# A worker's shelf wrote old values back

Subject: Code, files and packages

**Found by** a model ([1309](1309-new-testers-try-the-fixes.md)). With `writeback=True`, a worker's end undid the client's change to an entry.

**Cause.** `shelve` stores every entry that it has read, changed or not.

**Fix.** In a worker it keeps a hash of each entry's pickle, and stores only those that differ. That is above the `dbm`, so it holds for the native ones too.

**A wrong turn.** The hashes were at first among the shelf's variables, and the test still failed. It passed once they were kept apart, and a copy of the client's shelf got them as it was loaded.

**Cost** (not measured). Each cached entry is pickled as it is read, and once more at a sync.

**Test.** `test_a_shelf_writes_back_only_what_tasks_have_changed`.
