# A former voter's token left the voters saving

Subject: Restarts, backups and recovery

**Found by** a model that tested [1311](1311-an-empty-disk-is-no-answer.md) from outside.

**How it showed.** n0 crashed, and a spare took its vote. After a power cut n0 alone booted, took the token and confirmed a result. The three voters then booted without it, and gave the key another value.

**Cause.** Voters that have all stopped wait for each other, as any of them may have had a token. n0's store still lists n0 as a voter, so it offers one too, but nobody waited for it.

**Fix.** The store lists each voter that lost its vote while it was down, until that name joins again. After a stop of all, those are awaited as voters are. A token or a move of all folders empties the list.
The list is read as of the end of the log, since the state's file may be a checkpoint behind.

**Cost.** A voter's machine that dies for good makes the next full stop need one token. To spare that, start any node under its name once while the cluster runs.
The same holds for the stop of an upgrade, if that loss is still in the log.

My first build also awaited a node that was drained before another could take its vote. A model that tested it found that: `test_a_drained_voter_is_not_awaited_once_another_has_its_vote`.

**Options not built.** Taking a former voter's empty disk for an answer would reopen 1311 for it. A time limit would only move the loss past that time.

**Left.** A token can still go to a store that the cluster knows to be replaced: a drained node's, or an old disk whose name has run on another since. Waiting for those would make every power cut after a drain need a token, though every disk in use is back.

**Tests.** `test_voters_that_a_former_voters_token_gave_up_save_nothing`, `test_the_wait_for_a_former_voter_ends_for_good`.
