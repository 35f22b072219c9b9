# A store that was emptied under its node voted at once

Subject: Restarts, backups and recovery

**Found by** a model, testing 0.4.0. A follower lagged. Another's write failed, and its store was removed, or restored, while the node ran on. With the leader away the two elected the lagging one, and a confirmed result was gone.

**Cause.** A node's floor came with its joining, and served for its whole life. After a failure it reopened or created a store, and voted for any log as new as the day it had joined.

**Fix.** The floor is forgotten whenever the replica ends, by a failure or a dismissal. The next comes from the leader, which commits a blank entry for it, or from a sealed majority. Floors are numbered by the opening
that they were asked for, so a late answer serves no later one.

| option | verdict |
|---|---|
| End the node's life | Kills its tasks, paused ones too, for a fault that they never touched |
| Ask the leader for its commit index, with no write | The node may have acknowledged an entry that is committed later on the strength of that |
| Join again | A life that had been evicted could take its name back |

**Cost.** With no leader, a store that failed waits up to 3 s more before it votes again.

**Test.** `test_a_store_that_is_emptied_under_its_node_does_not_vote_at_once`.
