# A count after moves, deadlines and surviving jobs

Subject: The simulation and fuzzing

At cb4e8b18, **14 of 540,000 fresh seeds broke a rule**: two second copies, one wrong result that a caller used, three false timeouts, and eight lesser ones. A model traced each from its replay and the source.
Nothing is mended here, and no proposed fix was tried. The seeds name runs only at that commit.

| kind | seeds | first | broke a rule |
|---|---|---|---|
| Storms | 300,000 | 1,830,000,000 | 10 |
| Timed | 120,000 | 5,830,000,000 | 1 |
| With `deadline` | 60,000 | 10,030,000,000 | 2 |
| Zoned | 60,000 | 4,030,000,000 | 1 |
| Plain | 900,000 planned | 830,000,000 | Stopped before it gave a count |

With no plain seeds, the total cannot be set beside that of [886](886-a-full-count.md).

**No cause lies in moves, cancels by lineage, surviving jobs or `deadline`.** No replay has a move or an offer of a surviving job, and only 10030040764 has a deadline that passes.
The seeds were not run on an older build, where the same numbers would give other runs. The time accounting changed in [1031](1031-the-other-seeds.md), and that is not ruled out as a part of the three false timeouts.

## A wrong result

**1830055395** is counted as a race, but is worse. A retry's launch is promised an orphan. Before the node confirms that, a sibling launch of the same function is let run, and `let_run` marks the orphan as superseded.
`judge` then takes the orphan's own two launches for replaced work, and abandons them. The node has adopted it by then, so it runs on, sees both futures end at once, and returns the slow one as the winner. Its adopter uses that result.

Fix: a launch below a promised orphan waits until the promise is kept or revoked. And `let_run` must not supersede an orphan that is promised to a sibling of the launch.

## Second copies

| seed | cause | fix |
|---|---|---|
| 1830109790 | A job's top task has a backup, and both attempts submit a keyless job, which submits two more in a line. The stop is at the end of the backup's line, and the first attempt's line comes later. `Origin::is_repeated_by` looks for the retry only in the innermost submitter's job, so the guard does not take the new job for a twin | Compare in the job where the two lines part, as `may_repeat` does |
| 10030041912 | Work that a raise left running repeats an orphan's call, and the orphan is adopted 29 ms later. [1030](1030-the-only-copy.md) mended only the other order. `paused_successor` misses the orphan, as the stop below it is in a job that it submitted. A `follow` lands in it while the copy runs | Such a launch also waits for an open orphan that it may repeat, submitters of stops included |

## False timeouts

In all three the voters had no leader for over 26 s, and an adopter was charged for that.

| seed | cause | fix |
|---|---|---|
| 1830262409 | The orphan is still waiting for a saved job, so its age at the adoption includes the outage. It then times out and is retried, but its head start stays in the result's time. The adopter is charged 23 s when the retry's result comes | Leave an open wait's outage out of the head start. Drop the head start when the adopted attempt fails and is retried |
| 1830050345 | The same, but the orphan is in a `submit`. It times out 18 ms after its adoption, and the adopter is charged 18 s for a retry that took under 7 s. Its head start is not in the replay, as both are on one node | The same, and the next |
| 1830056426 | The orphan spent 26.8 s in a `submit`. The rule of 1031 covers only a wait for a job's result. The adopter then raises, which passes the charge on to its caller | Count an outage during a `submit` as a fault's time |

## Lesser faults

| seed | cause | fix |
|---|---|---|
| 1830167616 | A stop is rightly refused for a dead node that has no guard. But the error names a healthy one, whose answer to an order 30 ms old is still to come | Name the node that has been silent longest |
| 1830219318 | A task's machine is evicted, and its launch can only adopt or fail. It waits 57 s for a paused relative, and a `follow` then fails for that old loss | Such a launch fails at the eviction |
| 1830188612 | A launch on an evicted node asks the session, and gets no answer. The waiter's timeout stays stopped. Nobody reads that attempt's result | The node ends its questions when its lease and the session's word have run out |
| 1830177117 | A stop is held up for 6 s by a one-way cut, and arrives when its node is frozen. It is shown, and the node is found silent 63 ms later. The oracle counts its 5 s from the pause | Ask the node before showing a stop that is that old |
| 4030021759 | 3 s of work go on through a freeze of its machine, and the adopter is charged 0.5 s. It is the stall of 1031 | None known |

## Where the oracle or the generator seems wrong

They are unchanged, and still count these.

| seed | argument |
|---|---|
| 10030040764 | No pause and no fault. 16 tasks take over the generator's margin of 0.5 s in messages, so the result really is late for its `deadline` of 4.5 s |
| 5830060591 | The same margin, with 29 tasks. The pauses were credited with 7.2 s, and the job was still at work after 7.5 s of its own |
| 1830190236 | As 800069956 in 1031. The parent crashed, its retry cancelled the call and returned, and a `get` above it is open only for other refs |

A margin that grows with the chain of tasks would remove the first two, and would be as strict.
