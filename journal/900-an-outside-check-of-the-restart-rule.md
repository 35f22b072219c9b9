# An outside check of the restart rule found four ways to lose a result

Subject: Restarts, backups and recovery

A model that had not written [800](800-saving-waits-for-every-voter.md) or the backups checked them. The finds, the fixes and this entry are model-made, and nobody else has reviewed the fixes.

## What is promised

| promise | checked by |
|---|---|
| Once `submit` has returned, the job is never unknown, and runs to a result | `store_run.py` |
| Every client gets one result, through every node, after a power cut and with any two disks lost, rolled back or damaged | `store_run.py` |
| A key names one job, which is the first. No key means a new job | `store_run.py` |
| While a voter is missing, nothing is saved or called unknown, and tasks and debugging work | `store_run.py` |
| The token loses nothing unless a disk went back, and acts once | `store_run.py`, `test_two_histories.py` |
| A result is handed out only once a majority has it | `test_two_histories.py` |
| A backup has all that was confirmed before it began | `store_run.py` |
| What 0.5.0 stored opens whole | By hand, below, and `tests/stored` |

Retention, roles and full disks were not checked. Nor were syncs, as a killed process keeps its writes.

## What reading found

Each had a failing test before its fix. The random runs found none of them.

| order of events | what happened | fix |
|---|---|---|
| One of three voters is cut off. The others save, and stop. One comes back rolled back, and goes on with the first. The third returns | One cluster id had two histories. The lost one had the higher term, and replaced a result that was confirmed **afterwards** | Below |
| The token for a missing voter stays on the command line. That node's disk is rolled back, and it boots first | It was the token for a lost majority too, so the node went on alone | That token names who is missing, and acts only while all the others answer |
| The token is given on the command line, before any interim group | One disk confirmed results, as the hold needed a `TakeOver` | Every restarted cluster holds jobs until its voters have grown |
| A node with no vote runs a job through the stop. The token gives the job up | The store said "unknown", which was taken for the end of its retention. The client got a result that was never saved, and the key then gave another | If the cluster's id has changed since, the life ends, and clients ask again |

A fifth showed as one failure of `test_the_survivor_of_an_interim_group_keeps_nobody_out`: the interim group still had one voter 0.7 s after three nodes served. By reading, dead nodes of the old roster become learners,
and the others wait 1.5 s for them. A learner whose life is over is now dropped at once. The test is unchanged.

## When may voters that never stopped vouch?

| option | verdict |
|---|---|
| Bring term leaps and left-out stores back | Later results would stand, but those of the cut would still be lost |
| Wait unless a majority ran on | Sound, but with two of five lost, any restart of a third needs an operator |
| Count any voter that was seen to stop | My first plan. Both sides of a cut count the same evicted voter, and both go on |
| **They must account for a majority** | Chosen, and the only one built. It replaces the check for a stalled process |

They count themselves, silent voters that are evicted, and restarted voters that stayed *in sight* and still have the entry that they last reported. A voter is in sight while it answers heartbeats, or refuses or closes the link, with no gap of 3 s.
An evicted voter that is back counts only if no silent voter may be running, as that one would count it too.

**Cost.** If most voters' machines fall silent and only some return, saving now waits for the rest or the token. Tasks go on under an interim group.

**Left as limits in the manual,** found by reading and not run:
- A rollback to within one heartbeat of a kill is not seen.
- A lost majority's token acts again on a disk that is rolled back to that very log, as the node has the same bytes and the same command.
- A majority that was given up takes an empty disk of the voter that went on for an answer, unless a node of the new cluster answers too.

## What was run

Development builds, on three cores of a busy machine. `store_run.py` has six nodes and two clients. All these runs came after the fixes of the first, second and fourth rows, and seed 4 after all of them.

| seed | episodes | `submit` calls | results read | breaks |
|---|---|---|---|---|
| 1 | 15 | 10,844 | 19,274 | 0 |
| 2 | 15 | 11,548 | 20,226 | 0 |
| 3 | 8 of `partition` | 5,711 | 11,010 | 0 |
| 4 | 10 | 7,517 | 13,507 | 0 |

Five nodes of 0.5.0 were killed with 40 results and four unfinished jobs under a debugger: paused, above a paused saved job, marked, and attached. Three came back with this build. Attaching, `into`, `follow` and cancelling worked on plain tasks.
All 44 results were right, both after the other two returned and after the token. A stored marker that does not decode is dropped, and its job runs undebugged.
