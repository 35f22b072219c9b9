# Saving stopped for good beside a sound majority

Subject: Saved jobs and their store

**Found by** models testing 0.4.0. In each case every node showed as up.

| how it showed | cause | fix |
|---|---|---|
| The leader's syncs hung. After 16 MB more, all saves and reads stopped | It went on sending heartbeats | Replicas report what they have applied. A leader that gets no further for 3 s while another voter is ahead hands over to that one |
| One of five was dead, and the leader was cut from two others. The three followers elected nobody | The follower that still heard the leader refused to vote | A leader with no reports from a majority for 3 s hands over to a voter that it reaches |
| A spare with too little disk became a learner. No voter was replaced from then on | Its snapshot failed each time, but it answered, so it counted as fit; and promotion waited for every learner | A replica that is behind and gets no further for 10 s is replaced, and is the last to be chosen again. A lost voter is replaced by the first learner that is ready |
| With syncs of 0.7 s, no leader was elected in a minute | A term takes several syncs in a row to begin, and each timeout started another | After each term that commits nothing, a replica waits twice as long before it stands, up to 16 s. Calls get more time after slow answers |

| option | verdict |
|---|---|
| Fail a replica whose disk call takes too long | No one limit suits a 1 GB entry and a hang, and it would stop a group whose disks are all slow. Comparing replicas needs no limit on the disk |
| openraft's `quorum_loss_probe_interval` | Not tried. It holds back replication whenever the 0.6 s lease lapses, which looked likely to harm slow disks. Reports do not wait for a disk |
| Longer election timeouts for all | Every failover would be slower |

A learner behind a slow link can need over 10 s for one large entry, and looks stuck. So the limit doubles each time that the same node is dropped.

**Cost.** A failover that needs three terms or more takes longer. With 0.7 s syncs the test's election and job took about 25 s on a busy machine.

**Tests.** `tests/control/test_saving_goes_on.py` has one for each row.
