# A restore whose clock was ahead

Subject: Restarts, backups and recovery

**Found by** a model: of two restores of one backup, the first ran with its clock an hour ahead. When it booted again, clients took it for the later one, and a key gave a second value. Once it also stopped the live cluster.

**Cause.** Two restores share no log, so they are ordered by the wall clock. The second even saw the greater time in its cluster file, and lowered it so that clients would not refuse the new cluster.

**What failed.** The node raised its own time past that one. Within minutes another model had a loss from that, with no skew: a folder that was restored first but started last made itself the later one.
Raising it only past a time in the future would do the same on a machine that boots with its clock behind.

**Fix.** A node cannot tell the two cases apart, so it does not start. Its error says to start the other restore, or to put that one's folders away and remove the entry. That step is the cost.

**Tests.** `test_a_restore_after_one_whose_clock_was_ahead_needs_the_operators_word` and `test_an_earlier_restore_does_not_first_start_after_a_later_one`.

**Open.** If the second node's cluster file lacks the first one's entry, nothing orders them but the clocks: `test_a_client_refuses_an_unknown_restore_whose_clock_was_ahead`.
A client could accept only the very restore that its file names. That was not built. It would shut out each client whose file is one restore old, which follows today, and the abandoned cluster would still stop the live one.
