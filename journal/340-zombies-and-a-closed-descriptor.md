# Zombies, and a closed descriptor

Subject: Workers and their processes

**Found by** models, testing from outside.

*300 tasks that ran `cmd &` left 300 zombies.* A worker adopts orphans, so that they end with it, and never reaped them. It cannot tell an orphan from a child whose `Popen` has yet to ask for its status, and Python reports 0 for a status that
was taken. So it reaps nothing: it counts them as a task ends, at most twice a second, and with more than eight it takes no further task.

*A node that was started with `2>&-` failed every task.* Python leaves the descriptor closed, so the node's next file took its number, and the fork server got that for its output. The command now opens `/dev/null` on any of the three that is closed.

**Tests.** In `tests/runtime/test_task_leftovers.py`.
