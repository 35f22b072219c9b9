# The second million

Subject: The simulation and fuzzing

The goal was that of [the first](148-the-million.md): no wrong or second value, no second copy, no hang and no silent breakpoint.
It is met for values and hangs. **It is missed by 7 second copies and 1 breakpoint.**

All runs are at 799f750, with seeds from 700,000,000 and storms from 1,700,000,000. No fix was made on any of them. A run counts under the first rule that it breaks.

| | 1,000,000 seeds | 300,000 storms |
|---|---|---|
| a wrong or second value | 0 | 0 |
| a hang | 0 | 0 |
| a breakpoint passed in silence | 0 | 1 |
| a second copy | 3 | 4 |
| a race or a deadline goes the other way | 3 | 1 |
| a timeout that had stopped runs on during the pause | 1 | 3 |
| a timeout fires late | 1 | 1 |
| a step fails, and no fault on its way explains it | 3 | 2 |
| a lost machine is reported late | 0 | 1 |
| all | 11 | 13 |

The oracle excuses three more kinds, and counts each time that it does:

| | seeds | storms |
|---|---|---|
| an ancestor's timeout runs, as it is replaced or no way leads up to it | 229 | 170 |
| a step raises `MachineLost` for work that a raise has lost | 50 | 38 |
| a step fails for a silent machine that may have a retry of its target | 1 | 1 |

## What was traced

| run | what happened |
|---|---|
| 1700059627 | A task was caught in its second attempt, and lost with its owner. The ref's later owner knew only of the first attempt, and gave the retry number 2 again. So the session did not take that for the caught task's retry, and it ran untraced. Counting the catches' stops among the attempts that `on_retrying` has seen mends this run. That was committed after the count, and has no test of its own. |
| 700976295 | A first attempt was sent just before its channel ended. It started on a node that had yet to hear of that, after the retry had paused. |
| 1700009459 | A retry from before the attach ran on a muted node, which the sweep could not hear. |
| 700458315, 700536939, 700986533, 1700277369 | By their text, a parentless stop was passed for a silent machine. That is the price of [the rule for an attach's gaps](264-three-gaps-in-faults.md#an-attach-that-stops-at-a-silent-peer), or of the older one for a sweep's. |

## What was not

| kind | runs |
|---|---|
| second copies | 700408854, 700610276, 1700205963, 1700222442, 1700258852 |
| races and deadlines | 700144249, 700259881, 700623833, 1700118406 |
| timeouts that run on | 700232767, 1700172465, 1700233669, 1700248111 |
| late timeouts | 700194654, 1700262738 |
| a step's error; a late report | 1700113041; 1700279375 |
