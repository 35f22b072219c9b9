# A leader outlasted the wait, and saving never resumed

Subject: Restarts, backups and recovery

**Found by** CI. `test_a_voter_that_saw_the_others_stop_vouches_only_for_a_disk_that_kept_all[old disk]` hung, with every voter up. A model traced it from the logs that the failure printed.

**Cause.** The real group takes over an interim group's lives only at an election, a join or a request for a floor. A leader that ran through the whole wait has no election.
The last voter's own join used to do it. But a restart now listens for a second first, and I take it that this is why the voter joined the interim group in time.
Nothing then committed the handover. The real group evicted all three, which stayed in their closed group with nobody to tell them.

**Why it was missed.** The test was unchanged, so nobody had looped it. Its one earlier run came before that second was added.

**Fix.** A leader also looks for a handover four times a second. That is as safe as a joiner's arrival, which could always make it commit one at any moment.

**Test.** That one, unchanged. Beside load it failed 15 runs of 25 before the fix, none of 64 after, and none of 45 on da515c39.

**Left.** A founder hears of its own interim group only by asking nodes at random. In the failed run that took over 3 s, so the group evicted it, and another was founded 5 s later.
