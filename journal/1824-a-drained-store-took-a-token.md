# A drained or stopped voter's store took a token

Subject: Restarts, backups and recovery

**Found by** models that tested [1520](1520-a-former-voters-token.md). n0 was drained or got `SIGTERM`, and another node took its vote. After a power cut n0 booted first, and was given the token that it printed. The voters then booted, and gave a key a second value.

**Cause.** A token is safe only if the old voters would wait for the node that takes it. They wait for no node that has drained, and its store did not know that.

**The rule.** Either the voters wait for a node, or its store takes no token.

| it left | then |
|---|---|
| By `hopstep drain`, or after handing on its vote | It first writes `control/drained`. Stores that all have that file give no token |
| By `SIGTERM` with its vote, or by a crash | The voters wait for it after a full stop |

A `SIGTERM` cannot write the file, as that is how a whole cluster is stopped, and any one disk may be all that survives.

**Cost.** A voter that is stopped for good by a signal while no spare is up makes the next full stop need one token. A drained store that really is the last needs the file deleted, and the notice says so.

**Tests.** `test_a_drained_store_takes_no_token_until_it_is_said_to_be_the_last`, `test_voters_wait_for_a_former_voter_that_has_had_a_token`.
