# Shrinking under load refused a node

Subject: Membership and draining

**Found by** a model that read the manual's steps; another then reproduced it. With eight chains of saved jobs running, the last `up` of [the steps](../docs/recovery.md#shrinking) was still waiting after 15 s in 2 runs of 4, and took under a second in the others.
`n1` logged that the cluster "was started again from an older log", and stayed out. Nothing was lost. The steps were never released.

**Cause.** `down` kills the nodes, so a busy voter can have entries that `n0` lacks. The steps start again from `n0`, and a store with later entries is refused, as it may hold the only copy of a result.
Here it cannot: three voters of five confirm only what all three have. The operator knows that the other two stayed off, and the nodes do not.

**Fix.** The steps now move the other two stores aside before those nodes join. The nodes' rule is unchanged.

| option | verdict |
|---|---|
| Admit a store if the log shows the missing voters as drained | They may have been started since, and have confirmed its last entries |
| Admit one whose later entries hold no job or result | Under load they do hold them |
| Set the store aside and join, with no operator | After a real loss that store is the best one, and the refusal is how the operator learns it |
| Stop the clients first | Saved jobs go on without them |

**Cost.** The two nodes fetch the whole store again.

**Test.** `test_the_manuals_steps_for_shrinking_while_jobs_are_being_saved` runs the steps as written, under the same load: 8 passes of 8. The old steps were seen to fail in the script, not in this test.
