# The last two unread seeds

Subject: Holds, timeouts and races

Of the eight known seeds of c018c9e2, six were read in [2921](2921-nineteen-seeds.md) and [3130](3130-six-more-seeds.md). These are the others, replayed at that commit.

## A bug: 3043003146

**How it showed.** A task that hangs had a timeout of 0.2 s, which was due at 0.253 s. Its node was frozen from 0.075 to 2.979 s, and an ancestor was adopted meanwhile. The timeout was then set for 5.887 s.

**Cause.** An adoption refunds the time that faults have taken, here 2.908 s. A timer that is overdue counts as having nothing left, and not as overspent, so the stall was refunded from the thaw on.

**Fix.** The refund leaves out the time by which the timer is overdue. With that one change the seed breaks no rule.
I did not let every overdue timer count as overspent, as a hold that a freeze has delayed could then cause a false timeout.

My first guess was that each of the four `Renewed` messages had begun the timeout again. Only the first refunded anything.

**Test.** None of its own: the seed names this run only at that commit, and no scene pins it.

## A listed limit: 2043008257

A retry submits a saved job again, with the new attempt's refs in its arguments. The second job waits while the first is paused, until that engineer's session is given up.
A second engineer's catch then takes the second job, 20 ms before the first has been resumed.
Both jobs have begun, and four of their ten leaves differ, so to the second session the first is other production, which it must not stop. That is the row of `test_a_running_job_with_another_time_stands_still`.
