# A promised orphan counts

Subject: Adoption and second copies

[1032](1032-a-count-after-the-new-features.md) found a wrong result (seed 1830055395) and a second copy (10030041912). Both are mended in the session's engine, and each has a test there that fails without its fix.
With the fixes, both seeds get the same answers from the session up to the one that was wrong, and then pass. The oracle and the generator are unchanged.

## The wrong result

The session judged work below an orphan while that orphan's adoption was under way. It could not know then whether the work counted, and it guessed no.

There is now one rule. From the promise until the node's answer, the orphan is treated as adopted, so its launches run and its stops are shown. A launch that may be its twin waits for that answer, which is one round trip.

| option | why not |
|---|---|
| Do not supersede an orphan that is promised to a sibling, as 1032 proposed | The sibling can come first. A superseded orphan is still promised to an equal call, and its children were then abandoned in the same way. The test has both orders |
| Launches below a promised orphan wait, as 1032 proposed too | A stop below it is discarded by the same judgement. It would need a wait of its own, with a limit for the step's 5 s |

Neither was built. What is left: an orphan that was superseded before its promise can show a stop during the promise, and the promise can then be revoked. A kept promise shows that same stop.

## The second copy

Work that a raise has left running waited for a call that had been adopted, but not for one that still could be. It now also waits while an orphan of another attempt, which it may repeat, is running.
That includes a superseded orphan, as an equal call can still adopt it. It goes by the table of orphans and not by the stops, so the submitters of stops need no case of their own, which 1032 had expected.

The launch's own siblings are left out. One of them may be waiting for the launch's result.

## Count

None of 8,000 storms from 1,830,000,000 broke a rule. That is too few to show a change in a rate of 1 in 30,000.
