# An empty voter needed room for twice the store

Subject: Restarts, backups and recovery

**Found by** a model's test from outside, and left in [1319](1319-a-snapshot-took-three-times-the-state.md). The voter never caught up, while `status` showed it as up.

**Cause.** A snapshot was spooled whole in a database of its own, and then copied.

**Fix.** Chunks come in key order, so the spool is now a plain file that is read once. Each chunk's bytes are punched out of it as they go into the state, still in one transaction. `status` names a store that has not caught up.

**Left.** The log's file never shrinks, and its free pages do not count as room. So on a small disk, a large job that has expired can keep the next out: `test_a_job_fits_again_once_the_store_is_empty`.

**Test.** `test_an_empty_voter_needs_room_for_the_state_once_or_shows_as_behind`.
