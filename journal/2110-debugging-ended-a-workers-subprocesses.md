# Debugging ended a worker's subprocesses

**Found by** a model, testing from outside. One task started a server and returned its port, and a later task was refused at that port. It showed in three ways:

1. A catch took another job's running task in the server's worker.
2. The first task was marked, and the session detached.
3. The first task was marked, and the second was paused for 100 s.

**Cause.** Subprocesses end with their worker. A worker in which a task is traced in place ended with that task, a detach ended the session's idle workers at once, and a pause left them unused for long enough to be reaped.

**Fix.** The debugger now calls `set_aside` where it called `drain`. The worker still takes no more tasks. If it has a live child process when it is empty, it stays as any unused worker would: for 60 to 90 s, until its client ends, or until memory is short. A worker with no such child ends at once, as before. A session's own worker that has one is not reaped while the session lasts.

**Cost.** A node keeps up to its slots plus 4 such workers for each client. The oldest goes first, with its subprocesses. A kept worker also keeps its ports, locks and unflushed files meanwhile, while new tasks run in another. The node reads `/proc` for each worker that it sets aside, which was not timed.

**Still open.** A production worker that steady traffic would have kept for ever ends 60 to 90 s after the caught task. Letting it serve on would mend that, but would run production in a process that has been traced, so it was not tried. By the code, a long pause of an attached job also lets its unused production workers be reaped. Their node may know nothing of the pause. That was not run.

**Wrong guess.** The first test took two calls in a row on one slot to share a worker. In 6 runs of 8 they did not, so the catch's condition now picks the call that does.

**Tests.** `tests/debugger/test_left_running.py` has the first two ways, which failed without the fix. The third is the scene `a_marked_tasks_subprocess_keeps_its_worker_for_the_session_and_an_idle_life_more`. The expected failure is `test_a_subprocess_in_steady_use_outlasts_a_catch_by_minutes`.
