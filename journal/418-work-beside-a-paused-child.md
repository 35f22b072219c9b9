# A parent that worked beside its paused child outlasted its timeout

Subject: Holds, timeouts and races

**Found by** a model, testing 0.4.0 from outside. A task with `timeout=3` launched a child, worked for 4 s and read it. With the child paused, it returned a value.

**The fix below was [undone](659-a-poll-that-gave-up-was-charged.md), and the bug is open.**

**Cause.** A pause stops its ancestors' timeouts, and their own code was never charged, as it may be polling for what the child will do.

**Fix.** Such a poll cannot end before some paused thread has moved. So own code that comes to wait for the pause before any has is work. The first move sends one word up the tree, and each ancestor is charged then.
Work that ended in the last 250 ms is not, as a file can be quicker than that word. Nor is a task that has called `wait` or `get` with a timeout of zero.

| option | verdict |
|---|---|
| Charge all own code at the resume | A parent that waits for its child's file or port would be killed by each pause. |
| Charge it if it ends while the child is still held | A step that writes the file ends the poll, and the child is held again at once. |

**Left, with no fix.** Own code that is still running at the first move. One that sleeps for 4 s, and one that polls for the child's file and then sleeps for 1 s, send the runtime the same messages at the same times if the pause lasts 3 s.
The first must time out and the second must not. The runtime sides with the second, as a false timeout kills a job. The other way round, a poll that gives up by the real clock before any move is now charged for as long as it polled.

**Tests.** `test_a_parent_that_works_beside_a_paused_child_times_out` is expected to fail.
