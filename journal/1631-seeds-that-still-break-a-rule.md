# Seeds that still break a rule

Subject: Adoption and second copies

A model traced these from their replays. A seed names a run only at one commit, so none of them is a test.

## Those of the last count, at dbaa961f

| seed | cause |
|---|---|
| 1000221476 | A racer's second of work went on through a freeze of its machine, and its adopter was not charged for it. `a_stall_is_still_taken_out_of_a_wait_that_the_worker_cannot_see` shows that |
| 220549 | The retry cancelled the paused call and returned without it, so the client's wait no longer depended on the pause. The oracle seems wrong |
| 10000222275 | A guard held the task that a `get` waited for, so its timeout stopped. The oracle knows that only of launches that ask. The call may have been another one, as in `another_call_at_the_turn_of_a_stops_parent_still_has_its_timers_stopped` |

The oracle was given an excuse for each of the last two. A reviewing model found that they made its rules less strict, so they are out again.

## Fresh ones

100,000 ran with the [new rule for copies](1620-a-copy-that-had-started.md): 20,000 each from 1,000,000, 1,001,000,000, 4,001,000,000, 5,001,000,000 and 10,001,000,000. They kept 3,869 copies still. **14 broke a rule,** ten of them the new one.

| seed | what is known |
|---|---|
| 1017846 | The paused task's own earlier attempt, which its owner had lost touch with, moved on the same node. Nodes hold only attempts below another retry |
| 1001008703, 1017447 | A second saved job's top-level task began beside the stop. Why the guard missed it is not traced |
| 1011796 | After an attach, a parentless leftover was shown while the retry's call was live. It fails at dbaa961f too |
| 1001017547 and 4001015668 (a timeout stopped for too long), 10001011284 (a wait's timer ran in a pause), and seven more copies that moved | Not traced |

Of the eight lesser seeds of [1032](1032-a-count-after-the-new-features.md), [one](1626-an-error-blames-a-healthy-node.md) is mended here. No fix was tried for the old loss that fails a `follow`, or the old stop on a frozen node.
