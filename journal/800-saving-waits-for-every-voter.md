# After every voter has stopped, saving waits for all of them

Subject: Restarts, backups and recovery

**Problem.** Three known losses had one cause, each with a test that was expected to fail. A majority of the voters went on 15 s after a power cut. But its disks may have been rolled back in place
([309](309-results-that-a-rollback-left-out.md)), or given up by an operator ([312](312-a-majority-that-was-given-up.md)), and a lone founder may have lost its disk ([310](310-founding-happens-once.md)).
Those entries call this impossible to mend. They prove that only for a restart that needs no operator.

**The rule.** After every voter has stopped, no store is written until every voter has answered, or an operator has given the token. An empty disk is an answer. A node that lists no other founds a cluster only with a `first-start` file.

A confirmed result is on a majority of the disks, so if any of those has kept it, the newest log of all has it. The token makes a new cluster id. So no cluster id ever has two histories,
and the term leaps, the record of restarts and the left-out stores, which told two histories apart, are deleted.

## Only saving should wait

Membership and jobs share one log. So the rule alone lets one dead machine keep 800 others from running tasks. Only the first and the last of these were built.

| option | verdict |
|---|---|
| Let everything wait | 19 lines, and the three tests passed. A power cut with one dead voter stops production until somebody wakes up |
| Go on in the same log with jobs frozen, and take the late voter's rows in | The log forks, and both branches use the same terms and indexes, so the leaps stay. Up to 8 GiB of rows go through the log. Each further power cut with another majority is a new case, and a mistake in any of them loses results |
| Start a new cluster from the newest log at once, with jobs frozen | The same import. A crash during that start leaves two clusters that wait for each other |
| Two Raft groups for good, for members and for jobs | A job's owner and its eviction are then in different logs, on every path |
| **An interim group, on stores that are thrown away** | Chosen. The real stores are not written, so the rule holds as it stands, and the token stays the same through restarts. A mistake in the rest costs a node's life, and never a saved result |

The node with the newest log founds the interim group once a sealed majority has waited for 5 s. It runs the same code as the real one, under a random group id that every call carries.

**Lives go on from group to group.** My first plan ended every life when the late voter came. That would have made a machine's return kill every running and paused task. So:

1. A group's first entry, `TakeOver`, has the last roster of the group before: the end of the newest real log, or the interim group's.
2. Whoever sees that all have answered first has the interim group commit `Close`. Its roster is then final, and its voters vouch for nobody. Without that, it would evict the nodes that had moved.
3. A life moves only if the next group took over all that it had seen. Otherwise, or if the interim group has lost its majority, it ends and joins again.

**Counts of lives can go back,** as an interim group that dies takes its counts with it. A client drops news of a lower incarnation ([308](308-after-a-move-or-a-restore.md)), so the id that a gateway shows now covers the last interim group too.
When it differs, the client ends only the lives that the gateway does not list.

**After the token** there is one voter for a moment, and all the jobs that waited arrive at once. They are held until the voters have grown, for up to 15 s.

## What I left as it was

| idea | why not |
|---|---|
| Serve the results that the majority has, during the wait | A majority that was given up may hold a result for a key that its successor has since run again. A rolled-back one may hold one that expired, and whose key was used again |
| Delete the stamps and marks | They tell a backup that was copied over a store. A founder's backup from when it was alone names one voter, which answers, so the rule passes it. `test_a_lone_voters_backup_that_is_copied_over_its_store_needs_an_operator` is that case |
| Wait for every listed address too, while there are under five voters | It would cover that founder's volume snapshot. But a cluster file that lists a machine which was never started would need a token after each restart |
| Wait unless a majority of the voters ran on | With two of five lost, any restart of a third would need an operator |

So one voter that never stopped still lets a majority go on. Reading the rule again showed a hole in that: a voter that was frozen has never stopped, and knows nothing. With one rolled-back disk it is a majority of three.
A voter whose process stalled for a second, and that has had no lease since, no longer counts. One that was only cut off could not tell, which did give one cluster id two histories. [900](900-an-outside-check-of-the-restart-rule.md) replaces both parts of this.

## Two smaller ones

**A polled result outlived a restore.** A runtime now drops its kept answers when it loses a node. A call that may wait also asks again for a result of up to 64 KiB, as its process may have slept and heard nothing yet.
For larger ones that could keep a loop of short waits from ever seeing its answer.

**Results with no user** need the oncall role, in a task too. That includes a job that a task submitted in format 1, which [326](326-whose-key-whose-result.md) had left open to all: nothing tells its engineer from another.

**Tests.** `tests/control/test_missing_voters.py`. `replica/verdict/tests.rs` checks every voter's verdict in 34,508 ways of coming back, with no token, a wrong one and the right one.

## What was wrong while every test passed

These are model-made finds. The first two have tests, the third is checked in each of those verdicts, and the last has no test.

| found by | fault | mended by |
|---|---|---|
| Random power cuts, in rounds 4 and 7 of the first two seeds | An interim group had lost its majority, and its survivor went on to lead the real one. It sent each node that joined to the dead group, so none served | A life with no lease from its interim group sends nobody there |
| Reading | Any log of an earlier format lost its stamp. With format 4, each store of 0.5.0 would have counted as a copy | Only formats 1 and 2 do |
| Reading | If the last voter came just as the token acted, the others could go on in the old cluster beside the new one | Once a node's token is given, only that node decides |
| Reading | A second answer about one job in one batch had no user, which now means a refusal | The user is kept to the batch's end |

`tests/control/power_cuts.py` cuts the power of six nodes while four threads save and read. One or two voters come late or empty, two may be rolled back in place, and up to three nodes are killed again during the wait.
After those fixes, seeds 1 to 4 ran together on four cores, with 12 cuts each. All 13,997 confirmed results stood.
