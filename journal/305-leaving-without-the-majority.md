# Drains took the majority, and stopping every node ran a job twice

Subject: Membership and draining

**Found by** models testing 0.4.0. Three of five nodes were drained, one after another; each drain succeeded, and nothing could be saved or read. And with `SIGTERM` to every node, as before an upgrade, the idle
voters left after a second. The busy node could not save its job's result, waited out `--drain-for`, and ran the job again after the restart, with `max_retries=0` too.

**Cause.** A voter left as soon as nobody could take its place, which is just when it is needed.

**Fix.** The leader refuses `hopstep drain` if the nodes that stay, as voters or as spares, could not make a majority. It decides one at a time and before proposing, so old logs replay unchanged. The last node may still be drained.

`SIGTERM` cannot be refused. A voter that has drained, where the majority rests on nodes that are leaving, commits the end of its life and then keeps only its replica running. It goes when no other live node is draining or owns a saved job,
when the group has committed nothing for 5 s, or at `--drain-for`.

| option | verdict |
|---|---|
| Each voter asks locally whether it is needed | All see that they are, or all that they are not |
| A new entry for "idle" | The end of a life says that already, and needs no change of format |
| Wait only for nodes that are draining | Machines of one fleet get the signal seconds apart. A job that runs on a node that is still to get it was lost in the same way |
| Let a drain lower the number of voters | A rolling restart would then acknowledge results on fewer disks. [Shrinking](../docs/recovery.md#shrinking) is a decision of its own |

**Cost.** Stopping the voter that would end the majority takes up to `--drain-for` while other nodes have saved jobs.

**Tests.** `tests/control/test_saving_goes_on.py`: the refused drain, and both orders of stopping every node.
