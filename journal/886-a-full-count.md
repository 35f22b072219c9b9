# A full count after the fixes

Subject: The simulation and fuzzing

About thirty causes had been mended ([880](880-tracing-every-seed.md), [885](885-the-last-nine-seeds.md)). The aim was no second copy, false timeout or wrong landing in 1,320,000 fresh seeds.
At a49dac31, **27 broke a rule, where 22 did on 0.5.0.** The oracle has six more excuses than it had then, so the count shows no gain. No landing was wrong.

Only the first has been traced. They name runs only at that commit.

| what happened | seeds |
|---|---|
| A second copy | 1800005986, 1800179337, 1800070778, 1800022859, 1800002142, 1800120034, 1800199448, 1800243072, 1800172706 |
| A ref was reported lost | 800235190 |
| A job did not finish | 1800282012 |
| A false timeout | 800360341, 1800174132, 5800036716, 5800118965, 5800025826, 5800109969 |
| A timer ran in a pause, or did not fire | 800069956, 1800065889 |
| A late result met its deadline | 800142684, 800848643, 800106545, 1800094747, 1800047798, 1800021936, 5800008892 |
| A race ended differently | 800243757 |

The last four false timeouts look like the slow programs of 885, in which nothing was held. The second copies are listed shortest run first: the first has 115 events.
At 00def2bf, 120,000 storms had one, so a later fix may have added a cause.

**1800005986.** An owner ends its channel to a node, and retries a marked task elsewhere. The retry stops, and is shown at once. That node has not yet heard of the cut and still has its lease,
so its worker starts the first attempt 18 ms later. Only a catch's stop asks the other nodes first (`show_when_originals_are_stopped`). The likely fix, not built, is that
a stop below an attempt that was cut off waits until that node has dropped the attempt, or its lease has ended.

## Without the six excuses

A review had found them reasonable, but each made a rule looser, so 8a708ddf took them out. On the same seeds, **36 then broke a rule, 11 of them with a second copy.**
The nine more are two second copies, three steps that fail and four timeouts that do not fire: 800170310, 800245648, 800374586, 800514745, 800643555, 1800050748, 1800218604, 1800249680, 1800275003. They are not traced.
