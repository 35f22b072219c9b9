# An interim group on a slow or a full disk

Subject: Restarts, backups and recovery

**Found by** a model that tested from outside, with one of three voters missing after a full stop.

| disk | how it showed | cause | fix |
|---|---|---|---|
| Syncs of 250 ms | No node ever served | Another interim group was begun every 5 s, which ended the last | The pause triples, up to 45 s. In one run a node then served after 19 s. There is no test |
| Full | The founder exited at each start, and took the majority along | It could not make the interim store | It says so, stays up and tries again |

My first fix for the full disk only kept the node up. It kept its post in the group that it had failed to found, and so let nobody join the real one.

**Left.** On the full disk, tasks wait until there is room or the last voter is back: `test_a_voter_on_a_full_disk_serves_while_saving_waits`. An interim store is never opened again, so keeping it in memory would end both bugs. That was not tried.
