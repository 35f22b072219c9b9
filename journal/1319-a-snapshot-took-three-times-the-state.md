# A snapshot took three times the state's room

Subject: Restarts, backups and recovery

**Found by** a model that tested the store from outside. 0.5.0 has it too.

**How it showed.** A voter whose disk was 39% full missed 80 MB of results, and never caught up. Its disk filled at each try, so the next lost node stopped saving.

**Cause.** It spooled the whole state beside its own, and then wrote all of it again in one transaction, which keeps the old pages until it commits.

**Fix.** A row that the voter already has is spooled as an empty value, and read from a transaction that was opened as the snapshot began. Installing deletes the rows that are gone, and writes only those that differ.
So it needs room for twice what it has missed.

| option | verdict |
|---|---|
| Make the spool the new state file | It needs room for the whole new state, which a disk that is over half full lacks. Not built |
| Drop the old state first | A voter would give up confirmed results before it had them again. Not built |
| **Spool the difference** | Chosen |

**What is left.** A voter with an empty disk has missed everything, and still needs twice the state's room. The first option would mend that. `status` shows a stuck voter as up, and only the logs say more.

**Test.** `test_a_voter_catches_up_with_less_room_than_its_state_takes`.
