# The fault run on starved cores

Subject: Checks from outside, and users' trials

With seven test processes on four cores, both tests of the fault run failed. A model ran them on eed3c5b5 and on 0.5.0, all four at once on three cores, at a load average of up to 332 (model-made).
Both failed on both builds.

## Two rules were wrong

**A node that never comes back counted as lost for only 21 s.** A task that was pinned to it, and began elsewhere after that, passed for a backup. 0.5.0 broke the rule 43 times in that way.
Such a node now stays lost, unless it records a task again.

**A late sibling passed for a retry.** The rule took any second start of a role for one. In the failure, the task was a first attempt whose id followed the paused task's, so one attempt had launched both.
That record was lost, and the failure did not come again. The only start of a task that the paused one's own parent attempt launched is now allowed.

Six doctored records show that both rules still catch what they should.

## The missed stops were not missed

The two jobs had not reached their breakpoints when their engineers gave up, after 40 s. Their node, which no fault had touched, was starting about two tasks a second.

| | 0.5.0 | eed3c5b5 |
|---|---|---|
| From the launch to the start of their top tasks | 38 and 37 s | 35 and 40 s |
| Engineers who gave up | 4 | 3 |
| Calls and processes that did not end in time | 203 | 203 |
| CPU for a new worker with the workload's module, six starts | 0.15 to 0.24 s | 0.15 to 0.25 s |

So the first guess, that the new analysis of module state had slowed workers' starts, was wrong. Saved jobs come at a fixed rate, and starved nodes fall ever further behind.
One pinned task also began elsewhere 13 s after its node was back, where the rule allows 10. It was probably queued for that long, which was not shown.

No limit was changed, so the run still fails on starved cores. With the two rules mended, one run of the tests in turn on three cores passed.
