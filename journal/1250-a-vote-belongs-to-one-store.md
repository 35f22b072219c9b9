# A vote belongs to one store

Subject: Restarts, backups and recovery

**Problem.** [1000](1000-what-a-disk-cannot-say-of-itself.md) left a loss that had been read and never run. Voters were known by name.

1. Of the voters A, B and L, B's process is killed or frozen, and its name is started on another machine, as B′.
2. A is cut off. L and B′ confirm a result, and stop.
3. The old B comes back beside A. Its note vouches for it, and A never stopped, so the two go on. The key runs its job again.

Its test failed on the old build after each of a kill, a freeze and a power cut. The last can no longer be set up, as [an empty disk is no answer](1311-an-empty-disk-is-no-answer.md). The design, the finds and this entry are model-made.

## The rule

Raft's membership names each replica's store by an id, which is that of the life that first sealed it.

| who | does |
|---|---|
| A node that joins, or asks for a floor | Says which sealed store it holds, if any |
| The leader, if the membership names another | Commits the new id, and only then gives the floor |
| Each of Raft's calls | Names the store that it is for. Any other closes the connection |
| Voters that compare their logs | Count a store as an empty disk if the newest sealed log names another |

**Why it is enough.** The old store gets no call once the change is in the leader's log, and the new one has no floor yet. So a majority that lacks this name commits the change.
Take any majority of intact stores, and the first of them to be replaced. Another of them was in the majority that committed that, so the newest log shows it. Leave that store out, and repeat.
A frozen process needs no more: a candidate that has the change does not call it, and one that lacks the change gets too few votes.

A store that an earlier release sealed has the id 0, and so has its place in the membership. Nothing is migrated, but the format is now 5, as an earlier release would take the id for part of an address. The membership is inside openraft's own types, where formats 1 to 4 have two texts, so the id is stored after the address.

**Cost.** A voter that comes back with its own store pays nothing. One that has an empty disk or a copy joins in three commits, where it took one. If its old folder is put back later, that too needs a majority of the others.

## Options

Only the last was built. The others were reasoned through.

| option | verdict |
|---|---|
| A store is not intact if another log has a later `Join` of its name | It needs no ids. But a store's own restart also leaves such an entry, and a thawed process votes without asking any verdict |
| Call only a replica whose floor is past its name's last `Join` | An old store can get a floor from its peers while B′ runs out of their sight |
| Raft's ids are those of stores | The textbook design. But leases, evictions and repair all go from a name to its id, and every empty disk would cost a joint change |
| The id is in the `Join` | A leader with no majority keeps that entry. A node that booted once without its volume would shut out its real store just when that is needed. So the leader changes an id only for a joiner that asks again after its `Join` was committed |
| A new id after every reboot | It would also tell a block-level clone from its original. But a disk that went back past a reboot would count as lost, and two such would need an operator where they now need none |
| **An id in the membership** | Chosen. It has the very semantics that are needed: it acts from when it is appended, and travels in snapshots |

**My first build stranded learners.** After a restart from one store, the roster lists dead lives for a moment, and the leader makes learners of those. A new life that was being admitted just then got the dead one's id, and refused every call.
I had seen that race, and wrongly taken it for rare: two of 135 tests in `tests/control` met it. The leader now drops a learner whose life has ended, and chooses again.

## What no rule can mend

As in [1001](1001-nodes-that-are-given-up-cannot-be-told.md), each has a second run that the nodes which are up cannot tell from it, and in which they must save. Both tests are expected to fail.

### A founder that lists nobody

| | first run | second run |
|---|---|---|
| 1 | n0 founds a cluster, and lists no other node | The same, and its disk is snapshotted |
| 2 | Nothing | Two nodes join, and the three confirm a result for K |
| 3 | n0 loses power | All lose power, and n0's disk is rolled back |
| 4 | n0 boots alone, and a client submits K | The same |

In step 4 its disk, its memory, its command and its messages are the same. A cluster of one must serve after a power cut with no operator.
To refuse joiners until the founder lists them would make the two commands differ. But that breaks every released set-up that names one seed, and a snapshot of the whole machine takes the list back too.

With no reboot, its note is ahead of its log, as after a rollback of only the volume. 1000 left that out, for fear of hiding the case from tests. Those can now drop the notes, so it is built: the founder waits for the others, or for a token.

### A machine whose memory goes back with its disk

| | first run | second run |
|---|---|---|
| 1 | A is cut off, and B is suspended | A is cut off, and B is snapshotted with its memory |
| 2 | Nothing | L and B confirm a result for K |
| 3 | L dies, B is woken, and the cut ends | L dies, B is put back, and the cut ends |

The first run has lost one voter of a running cluster, which needs nobody. B sees the same leap in the time of day in both.
A block-level clone of B's volume that runs elsewhere in step 2, while B's own machine stays up, loses a result in the same way. A new id after every reboot would mend that one, at the cost above.
