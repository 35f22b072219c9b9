# Copies and adoptions that stay open

Subject: Adoption and second copies

A model went through these. Each has an expected failure. The arguments are from reading, and no fix was built for any.

## Wrong results

| bug | why no rule mends it |
|---|---|
| A cache that goes by a ref's text gives a retry the lost attempt's value | The retry can take its ref's text before the value exists. If the text is new, a paused task that has kept the old one cannot be adopted. If it is repeated, it can name two values. To restart the retry once the values differ would miss the caches of siblings that had ended |
| A `set` of reordered refs has two orders | The retry can hash its refs before the launch that says which old ones they stand for, and the paused task has hashed the old ones. So they differ, or the task is not adopted. `__hash__` cannot tell a `set` from a `dict`, whose order does not depend on it, so a refusal would run those tasks twice too |
| A stall is taken out of a wait for an outside service | An answer at the start of the stall and one at its end [leave the same traces](1031-the-other-seeds.md). To charge the stall gives a false timeout for the first |
| A job that a retry submits again meets a deadline that it would miss | The retry's clock leaves out faults that the old job's does not, and the store keeps no clock. To charge the job's own time gave [a false timeout](885-the-last-nine-seeds.md). A clock in the store might settle it, and was not tried |

## Copies and second runs

| bug | the alternatives |
|---|---|
| A copy runs on with a connection or a file lock, in a shared process, or on other threads | To park it [failed other jobs](1620-a-copy-that-had-started.md), to end it leaves its effects half done, and to wait for it costs the stop. Running on is what it does with no debugger |
| Production's second job with other arguments runs on if it had begun, and waits if it had not | A dispatcher's next order and a twin with a time [send the same messages](1023-a-new-key-is-no-proof.md), so any rule is wrong for one of them |
| A paused task runs again after it took a pending ref's `hex()`, or kept a reordered ref's text | It holds bytes that the retry's ref cannot have |
| The same, after it passed on a box with a pending ref, or launched before an attach | A reader elsewhere may have had the lost value. To follow reads through boxes would narrow the first, and was not tried |

## Steps and timers

| bug | why it stays |
|---|---|
| Another call of the paused function has its timers stopped | Until the retry makes that call too, it looks like the paused one with another time |
| A `follow` of a returned ref is refused after an attach | The earlier owner can still have it read, and production tells the later one nothing |
| A `follow` has two arbiters | Both readers stop before they have read, so either is a true first reader. The other loses a round trip |
| A shared worker's unowned thread passes a breakpoint | On Python 3.11 an event needs production's threads traced. One on every such attach would mostly be false |
| An ancestor's timeout runs once the paused task's owner is lost and nothing retries it, or a cancelled one's channel is lost | That ancestor does not wait for the pause, and times out when it would with no debugger |
| A launch on an evicted node keeps its caller's timer stopped | Nobody reads that caller, and it is better still than running |
| On Python 3.11 a catch by line misses beside a deep thread | The frame evaluator is the whole process's, and that thread would run out of stack under it |

## Old leads

| lead | outcome |
|---|---|
| No `orphaned` event below a lost parent with no retries | Gone: `test_a_task_below_a_lost_parent_with_no_retries_is_an_orphan` |
| After an attach, a timeout counts on past a cancelled task | It did not in one real run. The simulation needs a lost channel too |
| A copy on a node that has lost the session | The oracle's excuse for it is gone, and no seed has needed it |
| A job below a backup in the middle, and two sessions | Mended in [1910](1910-a-job-below-a-retry-in-the-middle.md) and [1915](1915-a-copy-that-the-session-has-not-marked.md) |
| A catch missed its match just after a restart | By reading, a node takes work before the session hears that it has joined. The manual now says so |
| An attempt wrote a row as its backup's stop was shown | Not reproduced. A copy finishes its line |
| After `up`, `into f` enters a callee's launch | As the manual says: a line's launches include those of what it calls |
| A ring that did not end, a step's 8 s beside a lossy machine, and the leads of 136, 215, 262, 404, 451, 562 and 640 | Read again, and not tried |
