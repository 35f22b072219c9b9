# Nodes that are given up cannot be told

Subject: Restarts, backups and recovery

Two of the losses in [901](901-the-limits-of-the-restart-rule-lose-results.md) have no fix. In each there are two runs that the nodes which are up cannot tell apart, and a promise says that they must save in the first. These arguments are model-made.

## Old nodes after a restore

| | first run | second run |
|---|---|---|
| 1 | A backup is made, and every node loses power | The same |
| 2 | Nothing | The backup is restored on other machines, which confirm a result for key K |
| 3 | The old nodes boot. A client of theirs submits K | The same |

In step 2 the old nodes are off, and the restore knows only a file. So in step 3 their disks, their commands and every message that they get are the same in both runs.
After a power cut of all, saving goes on with no operator once every voter is back. So they run K in the first run, and therefore in the second.

## A majority that was given up, beside an empty disk

| | first run | second run |
|---|---|---|
| 1 | Voters n0, n1 and n2 lose power | The same |
| 2 | Nothing | n0 takes the token, and confirms a result for K with new nodes, which n1 and n2 do not list. All stop |
| 3 | n0's disk is lost. All three boot, and a client submits K | The same |

In step 3, n0 is empty and the other two have not run since step 1. The first run is a power cut with one lost disk, in which an empty disk is an answer and no operator is needed.

## What would tell the runs apart

None was built, as each breaks the first run or only narrows the second.

| option | why not |
|---|---|
| A token after every power cut, or for every empty disk | The operator is asked the very question that they can answer by moving the folders, but at every power cut. A habit of giving tokens loses more |
| A lock in an outside service | The cluster has none, and would then stop with it |
| Making a backup fences its cluster | A backup stops nothing, and most are never restored |
| Clients remember the newest cluster | A new client remembers nothing |
| n0's [note](1000-what-a-disk-cannot-say-of-itself.md) remembers the token | It would pass the test on one host. A real machine that loses its disk loses its memory too |
| A restore always makes new credentials | The old nodes and the clients that were not changed still agree with each other |

## What was done

Only the operator knows that the old nodes are given up, so only the operator can tell them, by taking their folders away. The notice with the token, the log line as it acts, `up`, `recover` and `restore` now say so.
They say to move the folders and not to empty them, as those may hold the only copy of some results.

The two tests that were expected to fail are gone. In their place, `tests/control/test_old_disks.py` checks that each command says this, follows it, and gets one value.
