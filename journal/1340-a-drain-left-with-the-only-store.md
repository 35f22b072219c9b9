# A drain left with the only store

Subject: Operating and security

**How it showed.** A model-made tester of the operator's tools found it. The only voter was drained while its successor stalled for 5 s. The command succeeded, though no other node had a store. Three drains at once on six nodes did the same.

**Cause.** A draining voter looked for a successor among live nodes only. Once that was evicted, the drain looked like the last node's. It also gave up after 10 s with no lease.

**Fix.** Two guards that do not rest on each other:

- A voter that an operator drains stays, with no limit, while the majority needs it and any node is up or was lost without being stopped. `SIGTERM` keeps the old rule, as that node comes back with its disk.
- After the node has gone, the command has the leader write an entry, and wait until a majority of the voters both stay and have it. Otherwise it fails, and says to keep the folder.

The last live node's drain is refused while another is lost, which is the same fault a moment sooner.

**What the first fix got wrong.** A second tester found both.

- The manual said that a drained node's disk is never needed. But a voter with no successor stays a voter, and after a full stop saving waits for it. The last line now says so.
- If the other voters were stopped on purpose meanwhile, a spare that had crashed long ago kept the node for ever. It now leaves once most voters have, and the command fails.

**Test.** In `tests/cluster/test_drain_outcomes.py`: `test_the_only_voter_waits_for_a_successor_that_is_lost_meanwhile`, `test_three_voters_that_drain_at_once_wait_for_the_spare`, and the other tests about voters.
