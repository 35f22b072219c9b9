# An attach in slices

Subject: Attach, catch and a session's life

An attach marked all of a task's children in one turn of their owner: 1.1 s for 150,000, or 2.8 s if they were queued on that node too ([3807](3807-every-request-at-ten-times-the-width.md)).

It now marks 1,024 a turn. The session waits for every hop that a report names, so each report names the next slice as one more, under an id that is no task's. That needed no change in the session or in any message.

Between two slices a marked parent has unmarked children. To them it is an attach that comes late, which a slow link could always cause. Each slice reads the parent's marker again, so one that has been given back marks no more. If the parent has ended, the sweep finds the rest. A sweep that comes first, because the session has stopped waiting, finishes the slices in one turn, or it would take those children for orphans.

On busy cores the longest turns were then 0.4 s and 0.5 s. The whole attach took 5.5 s and 5.1 s, where it had taken 4.6 s and 4.8 s, in one run each.

**Tests.** Two scenes in `sim/src/scenes/wide_jobs.rs`.
