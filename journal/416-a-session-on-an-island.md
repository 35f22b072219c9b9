# A session that had expired vouched for an evicted node

Subject: Attach, catch and a session's life

**Found by** a model, testing 0.4.0 from outside. The debugger and a paused task's node were cut off together. The session expired, and the retry ran. A resume then ran the old attempt too.

**Cause.** A node with no lease moves a thread on its session's word, because a session holds back retries. An expired one does not, and this one could not hear that it had expired.

**Fix.** No session expires within 15 s, so its bare word is good for the first 8 s without a lease. After that the node says that it is adrift. The session then vouches only if the client and every ancestor's machine answer, as only they could retry the task.
It never does for a saved job, which the voters can give to another owner.

| option | verdict |
|---|---|
| A session vouches only while it has a lease of its own | Nothing could be stepped or resumed while the voters are down. |
| Tell an island from dead voters | From inside they are the same. |

**Cost.** After 8 s with no majority, a stop in a saved job stays where it is until the majority is back, even at a detach. Its result could not be saved meanwhile. The session's other stops on that node wait with it.

**Test.** `test_a_replaced_attempt_does_not_move_for_a_session_that_is_cut_off_with_it` in `tests/debugger/test_cut_off_nodes.py`, which was an expected failure.
