# Replacing a node left an even number of voters

Subject: Restarts, backups and recovery

**Found by** a model that tested the store from outside. 0.5.0 has it too.

**How it showed.** In a cluster of two, a new node joined while the one with no vote drained. Two voters were left for good, so the loss of either stopped saving.

**Cause.** Three live nodes call for three voters, but a draining node cannot be a learner. The group grew by all the learners that it had, which was one.

**Fix.** It grows only to a size that its voters and ready learners fill: one, three or five. The spare learner is dropped when the draining node has left.

**Test.** `test_a_node_that_joins_while_another_drains_leaves_two_nodes_with_one_voter`.
