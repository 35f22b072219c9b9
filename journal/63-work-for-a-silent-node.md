# Work for a silent node

Subject: Scheduling, retries and cancelling

## The problem

With one of 8 nodes frozen at 70% load, the jobs that needed no retry saw their p99 double. On 50 machines they did not. It could
have been just the lost eighth of the cluster, so I added a control: 7 nodes at the same rate, with no fault.

The control explained a kill (122 ms against 125) but not a freeze (176). The bump came at the eviction, and 76 jobs were retried,
where about ten are in flight at any moment. So work was still going to the frozen node, and all of it came back in one burst.

## What was tried

Each node had a quiet core, at 3,500 tasks a second. Each pair of builds was alternated, six runs each. The p99 is pooled, for jobs with
no retry, over the 7 s from the freeze. It moves with the host's other work, so compare only within a pair.

| change | jobs retried, each run | p99, ms |
|---|---|---|
| none | 84, 83, 80, 70, 75, 76 | 269 |
| The two choices are different neighbours (f009f38) | 49, 71, 58, 52, 57, 73 | 238 |
| that, on a later build | 49, 40, 54, 50, 64, 41 | 174 |
| **An unreported task weighs more as its node stays silent** (6b2bf35) | 18, 16, 17, 17, 19, 17 | 148 |

When both choices were the same node, it won whatever its load. That is 1 task in 64, or 55 in the second before it is declared
quiet, and I took it for nearly the whole leak. It was a quarter. The rest was ordinary comparison: each of eight owners sent until its
unreported tasks outnumbered the longest rival queue that it met in that second.

Declaring a node quiet sooner was not built. Acknowledgements wait up to 125 ms, so it could not act before most of those tasks had left.
The weight is capped at 8, because a node whose one task is blocked is silent too.

I also suspected that each retried task took a fresh process, as after a worker's crash. The code does not do that for a lost machine.

## Where it stands

The last pair's control gave 93 ms, so a gap remained there. On the final build, which is faster, a freeze gave 92 against the
control's 77, and at a true 70% 80 against 91. A kill gave 73 and 124. The differences go both ways, and are about the size of the
spread between sets with no fault at all. These runs can no longer show a slowdown, and cannot rule out one of a third.
