# A join made others late

Subject: Saved jobs and their store

**Found by** a model tester, with no fault. A saved job with `deadline=5` ran `book.remote(price.remote())`, and `price` left an unread child of 7 s. `book` missed the deadline as it waited for its argument. If nobody read `book`, the job stored success with no booking. A sibling's `timeout` and a `get(timeout=)` fired too. As a plain job, all was well.

**Cause.** [A join](2491-a-saved-job-ends-when-its-tasks-have.md) holds a result back, but stopped only the clocks of the joiner and its ancestors. [3450](3450-a-takeover-charged-a-join-to-the-deadline.md) and [3451](3451-a-backup-attempt-forgot-a-join.md) had patched the same gap for two faults.

| option | verdict |
|---|---|
| No join below the top: pass unread children up with the value | Reasoned. It would end the family, but the manual says that a task's children have ended when its result comes, and programs may rely on that |
| Stop every clock of the job | Reasoned. The joined child's own deadline must run, or [an endless one](3452-a-deadline-ends-the-wait-for-an-endless-child.md) hangs the job |
| Use the debugger's holds | They are the same idea, but a build with no debugger lacks them |
| **Whatever waits for a delayed result is delayed too** | Built, in `runtime/src/saved/delays.rs` |

The results of a task that counts as joining are *delayed*. A task that has one as an argument counts as joining, and so does an attempt that blocks on one. A borrower's node is told, and passes it on. The tables are apart from the objects, so other work pays only a test that they are empty.

A job's own result is never delayed, since `result(timeout=)` is a wait for its joins too.

At first a request stood still if *any* of its refs was delayed. A second model tester got a late value from `get([joiner, slow], timeout=2)`. Now it stands still only while it would have ended but for joins.

**Cost.** A `get` or `wait` with a timeout no longer gives up on a task that joins. With an endless child and no deadline, it waits for ever, as the job itself would.

**Left.** The time still counts for a loop that polls, for `asyncio`'s timeouts, and for a caller of an actor that waits for such a result. A joiner can also lose a race that it would win. Only the first option would end those.

## A second gap

The same tester killed the owner of a job whose top task had returned a ref. The store kept the job's start, as only the top task's join dropped it. Now any of the job's tasks on its owner does.

That write had a bug of its own. It rewrote the job's whole body, arguments and all, though it was admitted by its few bytes. With 6 MiB free, six such jobs made every voter's store fail. A mark that changes no marker now leaves the body alone.

**Tests.** `test_nor_does_it_count_for_whatever_waits_for_the_joiners_result`, `test_a_lost_owner_does_not_charge_a_join_to_the_deadline`, `only_a_new_marker_writes_a_jobs_arguments_again`.
