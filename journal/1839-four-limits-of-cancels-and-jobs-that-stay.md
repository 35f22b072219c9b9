# Four limits of cancels and jobs that stay

Subject: Restarts, backups and recovery

Models found each of these earlier. The verdicts are model-made.

**[A deep task's cancel](1444-a-cancel-missed-deep-tasks.md).** I built a lineage that names every ancestor, and `test_a_deep_tasks_cancel_is_not_lost_with_its_node` then passed.
But a chain of 9,000 tasks took its node's peak from 124 to 455 MiB, and from 53 to 66 s, in one run each on a busy host. A wide launch at such a depth would take more.
That needs no fault and falls on other users, while the bug needs over 48 generations in a row on lost nodes. So it is not in the product.

**A cancel waits while any node is silent.** A task whose parent has ended may be known only there. An earlier answer would be an unchecked one, or a failure for every job.

**A dead debugger's tasks stay paused with no majority.** The proof in [824](824-three-rows-that-stay.md) still holds.

**A saved job starts again if its top-level task ran on its lost owner.** That is the retry of a task whose machine was lost. Running it elsewhere would only change which machine's loss repeats it.
Its deadline then begins again, as the manual says. Storing the time of the `submit` was not built: the time that pauses gave back is lost with the owner, so a debugged job would then be late for a pause.
