# A copy with the newest log was written over

Subject: Restarts, backups and recovery

**Found by** a model that tested the store from outside. 0.5.0 has it too.

**How it showed.** n0 and n1 confirmed a result while n2 was down, and all stopped. n0's disk was rolled back, and n1's folder had a `chown -R`. Saving went on with no word, and the key gave a second value.

**Cause.** A store that counts as a copy ended the wait for every voter, but only sealed logs were compared. So the one voter that the others had waited for was ignored when it came.

**Fix.** The voters do not go on while a voter's unsealed store is ahead of every sealed one, unless a majority is known to be intact. The token then starts the cluster from that newest log, so nothing is lost.

| option | verdict |
|---|---|
| Raise the floor to the copy's log | The copy would have to win an election, and it gets none of Raft's calls until a leader has [given it its name's vote](1250-a-vote-belongs-to-one-store.md). Not built |
| Start again from the copy with no token | A later log in a copy is a sign that some disk went back, and only an operator can know of others. Not built |
| **Wait for the token** | Chosen |

**Cost.** After a reboot of all, a moved or chowned folder that is ahead by entries which were never committed needs the token too. So does a store that lost power in the moment between catching up and being sealed, if it is ahead of all the others.

**Tests.** `test_a_copy_with_the_newest_log_is_not_written_over`, and every mix of disks in `crates/control/src/replica/verdict/tests.rs`, whose oracle had asserted the old rule.
