# After a full stop, an empty disk is no answer

Subject: Restarts, backups and recovery

**Found by** models: the first case by a test from outside, and the second by reading.

**How it showed.**
- n0 took the token and saved with new nodes. All stopped, and n0 lost its disk. The two voters that it had given up booted beside it, and ran a key's job again.
- A running voter whose store had failed answered in the same way. The others, one of them rolled back, went on without its later entries.

**Cause.** The wait for every voter ended when each *name* had answered. [1001](1001-nodes-that-are-given-up-cannot-be-told.md) showed that the first case looks just like a power cut with one lost disk, and called it unfixable.
That holds only if such a power cut must need nobody, which was a choice.

**Fix.** A voter is missing until it shows a store. A copy, one that was given up, or one whose name has had another since, does not count. Tasks run in the interim group meanwhile, and the token ends the wait.
`hopstep up` returns with the notice once every node that it started has answered.

The same files after a `chown`, and a store from before the cluster was last started again, do count. Each says as much as a disk that was rolled back in place, which no node can tell from a sound one.
My first build counted the second kind only until it marked itself as given up, a moment later. Two existing tests showed that.
It also counted a copy. A model that tested the fix put a copy from before the token in the place of the empty disk, and got the second value again.

**Cost.** A stop of every voter that also loses, damages or replaces a disk needs one command. A power cut after which every disk is back needs none, and nor does the loss of disks from a running cluster.

**What is left.** If the disk of the voter that took the token is rolled back to before it, the old majority still goes on. That is a power cut after which every disk is back.

The same tester gave the token to a node that had crashed earlier, and whose vote a spare had taken. The voters do not wait for that one, so they save again.
A fix is left to try: after a full stop, wait for each former voter that has not given its store up. One machine that dies for good would then make the next power cut need a token.
`test_voters_that_a_former_voters_token_gave_up_save_nothing` is expected to fail.

**Tests.** `test_a_majority_that_was_given_up_stays_down_beside_its_successors_empty_disk` and `test_a_voter_whose_store_has_failed_does_not_end_the_wait`.
