# A restore whose clock was ahead

**Found by** a model: of two restores of one backup, the first ran with its clock an hour ahead. When it booted again, clients took it for the later one, and a key gave a second value. Once it also stopped the live cluster.

**Cause.** Two restores share no log, so they are ordered by the wall clock. The second even saw the greater time in its cluster file, and lowered it so that clients would not refuse the new cluster.

**Fix.** It raises its own time past that one, and syncs that before it changes the file or serves.

**Tests.** `test_a_client_refuses_an_earlier_restore_whose_clock_was_ahead`, which fails without it and needs `faketime`, and `test_a_restore_counts_as_later_than_any_in_its_cluster_file`.

**Open.** If the second node's cluster file lacks the first one's entry, nothing orders them but the clocks: `test_a_client_refuses_an_unknown_restore_whose_clock_was_ahead`.
A client could accept only the very restore that its file names. That was not built. It would shut out each client whose file is one restore old, which follows today, and the abandoned cluster would still stop the live one.
