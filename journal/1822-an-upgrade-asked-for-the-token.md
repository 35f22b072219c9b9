# An upgrade asked for the token

Subject: Restarts, backups and recovery

**Found by** a model that tested [1520](1520-a-former-voters-token.md). A cluster of the last release had once replaced a dead voter. It was stopped and upgraded, and saving then waited for that voter.

**Cause.** Replaying the old log under the new rule listed it as a former voter.

**Fix.** A voter is not listed if its store has no id and its last life gave no memory, since only earlier releases wrote that. Both facts are in the log, so every replica decides alike.
A mark at the migration would differ between replicas, and the version text did not tell the builds apart.

**Cost.** A token that goes to that voter's old store is as unsafe as it was in that release.

**Test.** `a_voter_that_an_earlier_release_lost_is_not_awaited`.
