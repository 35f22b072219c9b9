# A store was given up with no word

Subject: Restarts, backups and recovery

**Found by** `test_a_majority_that_was_given_up_stops_when_its_successor_is_back`, which failed now and then. The trace is model-made, from one such run's log and the code.

**How it showed.** One of two given-up voters never logged that it was given up, though it was refused and kept its store.

**Cause.** A running replica logged that as it met its successor. If the node had been evicted first, its next life met the successor with a store that was still waiting, and that path logged nothing. A refusal to join did not mark the store at all.

**Fix.** One function marks the store and logs, and all three paths call it.

**Tests.** That one, whose majority is now cut off, as [a frozen one saves nothing](1312-frozen-voters-that-were-given-up.md). `test_nodes_that_were_left_behind_exit_though_they_list_each_other` forces the path that was silent.
