# A count on the faster task path

Subject: The simulation and fuzzing

At 2598b106, **2 of 225,500 fresh seeds broke a rule.** None had a wrong result, a second copy, a false timeout or a wrong landing. A model traced both from their replays. The oracle is unchanged, and still counts them.

| kind | seeds | first | broke a rule |
|---|---|---|---|
| Plain | 90,000 | 910,000,000 | 2 |
| Storms | 64,000 | 1,910,000,000 | 0 |
| Zoned | 22,500 | 4,110,000,000 | 0 |
| Timed | 28,000 | 5,910,000,000 | 0 |
| With `deadline` | 21,000 | 10,110,000,000 | 0 |

They ran in batches on one shared core, with an optimised build without LTO. Up to one batch of each kind was skipped, so the ranges have a gap.

| seed | cause | fix |
|---|---|---|
| 910034596 | A parent cancels its paused child, and then loses the channel to it. So it has its `TaskCancelledError` at once, and goes on with its timer running. No timeout fires | None. It no longer waits for the child. It is one of [the six excuses](886-a-full-count.md#without-the-six-excuses) that were taken out |
| 910045766 | After an attach, a `pause` of a task whose parent has ended raises `MachineLost` in 4 s, for a node that the session cannot reach. That node could have had a retry, and had none | None. The known issues have it, under attaches |

## What it does not show

- **That the rare faults are gone.** At the rates of [1032](1032-a-count-after-the-new-features.md), these many seeds of the four later kinds would have given about three failures, of which one grave.
- **Anything about later commits,** such as those for stops in actors.
- **Anything about actors or resources,** which these seeds lack. [Reading found](1240-a-check-of-actors-resources-and-logs-under-faults.md) a second run of every paused task with a GPU whose parent died.
