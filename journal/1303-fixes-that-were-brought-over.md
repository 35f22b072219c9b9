# Fixes that were brought over

Subject: The code's structure, and its reviews

These come from [the work that is set aside](1300-work-that-is-set-aside.md). Each was parted from its features, hunk by hunk. Their entries are as they were written, so their figures are of those builds. This entry is model-made.

The tests were applied first, and run without the fixes.

| bug | entry | failed without its fix |
|---|---|---|
| An adopted task's wrong result, and a leftover's second copy | [1120](1120-a-promised-orphan-counts.md) | Two tests of the session's engine |
| A second job that was still loading began in a pause | [1140](1140-pins-on-a-cut-off-node-and-a-loading-twin.md) | `test_a_job_that_is_still_loading_does_not_begin_in_a_pause` |
| Nodes that were cut off ran tasks that were pinned elsewhere | 1140, [1152](1152-pins-in-a-zone-that-is-cut-off.md) | The three scenes in `pins.rs` |
| False timeouts after a spell with no leader, and a copy two jobs down | [1180](1180-outages-in-open-waits-and-lines-that-part-above.md) | A scene, and a test in `origin.rs` |
| A retry's sleep was too long | [1113](1113-a-retrys-long-sleep.md) | `test_a_retrys_sleep_is_not_put_off_by_its_way_back_to_a_pause` |
| A waiting twin's clock counted the pause | Below | Three tests in `test_twin_jobs.py` |
| Marked tasks started late | [1230](1230-why-marked-tasks-started-late.md) | `test_late_starts.py`. For `warm_nodes.rs` I kept only the run's count of failures, and not their names |
| Collapses beside large tables, and in a full cluster | [1150](1150-a-slow-start-for-tables.md), [1221](1221-far-neighbours-in-a-full-cluster.md), [1231](1231-the-bad-days-on-one-host.md) | Scenes in `slow_start.rs`, `far_nodes.rs` and `copies.rs`. No load was run on this tree |
| The harness's own races | [1280](1280-tests-that-failed-now-and-then.md) | Not run again without it |

The store's fixes are [1250](1250-a-vote-belongs-to-one-store.md), [1252](1252-an-interim-group-beside-the-real-one.md) and [1222](1222-two-thousand-joiners.md).

**Left there.** Of 1231, the quicker ranking of clients, their first node and the rarer timer are speed work. The frames of a wrapped error need a new command. 1184's landing in a finder needs recording.

## A twin's clock

A retry's call that may repeat a paused task waits. That wait had the pace `Stopped`, and a task's readings leave out only the pace `Paused`. So its caller's `time.monotonic()` counted all of a pause of 9 s.
The twin's result now has the pace `Paused`, and the session tells a marked twin's owner why it waits.

`test_twin_jobs.py` has its timeout of 2 s again. That may fire only after the resume, and only once 2 s have passed outside the pause.

## A new bug of the slow start

A model that tried these fixes found that 16 to 28 of 32 calls missed a `deadline=` on an idle cluster, while a table inside their arguments was being copied. da515c39 missed none.
Calls with a deadline now pass the window, as late work is dropped anyway. `a_job_with_a_deadline_is_not_held_back` fails without that. Other calls of such a burst still start some seconds later.
