# An outage is counted as it passes, and jobs are compared where their lines part

Subject: Holds, timeouts and races

These mend four seeds of [1032](1032-a-count-after-the-new-features.md), and a test of recovery that failed once in four runs. All four seeds pass with the changes, and each cause has a test of its own.

## False timeouts after a spell with no leader

Seeds 1830262409, 1830050345 and 1830056426. [1031](1031-the-other-seeds.md) took an outage out of a task's age when its wait for a saved job ended. A task that was adopted before that, or that waited in `submit`, kept it all.

1032 proposed three patches: one for the head start, one for a retry after an adoption, and one for `submit`. One rule does instead. The agent's beat already measures the outage, and now charges it at each beat to every attempt that waits for the voters.
So whoever reads an age gets it without the outage, to within a beat, which is at most a second. Futures and other threads' waits are left out, as the task may be working beside them.

My first test read an age of 0 with or without a leader, which only its control showed. It gave the job's pace before the node had asked, so the clock stood still.

## A second copy two jobs down

Seed 1830109790. `may_repeat` looked for a retry in the innermost job that two lines of submitters share, and `is_repeated_by` only in the innermost job of each. Both now call `parting`.

## A voter that was given up in silence

I had guessed that a voter which is evicted first never marks its store as given up. By the source it does, in `until_floor`, but that path logged nothing. So the operator was not told that both clusters may have saved results. Both paths now say so. The test is unchanged, and that order of events was not forced in a run.
