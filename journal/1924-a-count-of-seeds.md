# A count of seeds, and a stricter oracle

Subject: Adoption and second copies

A model traced these from their replays. A seed names a run only at one commit.

## At 7fa9dcc3

The 100,000 seeds of [1631](1631-seeds-that-still-break-a-rule.md) had drifted, and 13 broke a rule. So did 19 of 80,000 more storms. Nine of those were not traced: eight copies that moved, and a timer that outlived its session (1002018003).

| cause | of the 13 | outcome |
|---|---|---|
| A job from below a retry in the middle | 6 | [Mended](1910-a-job-below-a-retry-in-the-middle.md) |
| The task's own earlier attempt | 2 | [Mended](1912-a-tasks-own-earlier-attempt.md) |
| A second job whose top-level task had ended | 1 | [Mended](1911-the-same-call-in-another-job.md) |
| A stop ahead of its attach | 1 | [Mended](1913-a-stop-ahead-of-its-attach.md) |
| A wrong guess at a branch | 1 | [Mended](1914-which-branch-a-retry-replaced.md) |
| Probably a stall that an adopter is not charged for | 1 | [Open](1923-copies-and-adoptions-that-stay-open.md) |
| A launch on an evicted node | 1 | Open |

## At c20746a3

**3 of 100,000 fresh seeds broke a rule, and in none did a copy move.** They were 20,000 each from 20,000,000, 1,020,000,000, 4,020,000,000, 5,020,000,000 and 10,020,000,000, on a build from just before that commit's last rebase.

| seed | cause |
|---|---|
| 20004766 | An adopter was not charged for a stall |
| 20004863 | An ancestor's timeout ran after a cancel and a lost machine. The oracle used to excuse that |
| 20007893 | A timeout stayed stopped in a task of a paused function. It is traced only that far |

About 280,000 seeds on the builds in between had these too:

- Another call of a paused function with its timers stopped, which is the commonest.
- Production's second job, with a ref of another value, beside a stop.
- A program that is slower than its own deadline.
- A deadline that passed while a task waited for a killed client's ref.
- A wait of 24 s that timed out 7.5 s after it began, beside a cut of 24.7 s. Its clock had probably been set back, and that has no test.

## The checks

Nothing in the oracle, the fixed seeds or `noise` is looser than at 208998b0, by a reading of their diff. Four excuses were narrowed.

| excuse | now |
|---|---|
| A lost channel excused untraced work for good | Gone. Silence no longer ends a session's channel |
| Any raise in related work excused `TaskFinished` | Only for a child in work that may have been left behind, and it is counted |
| Harm at any time excused a second run | Only harm before that run began. Harm long before it still does |
| A cancel or an attach excused an ancestor's running timeout | A cancel does not, and an attach only if that ancestor has no timeout |

The simulated workers now mint ids as real ones do. They still take no ref's text, and the simulation has no leader that is an heir, no node at rest and no launch with its own version of the breakpoints.
The generator's margin is unchanged.
