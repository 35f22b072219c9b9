# Debugging ended a worker's subprocesses (open)

Subject: Attach, catch and a session's life

**Found by** a model, testing from outside. One task started a server and returned its port, and a later task was refused at that port. It showed in three ways:

1. A catch took another job's running task in the server's worker.
2. The first task was marked, and the session detached.
3. The first task was marked, and the second was paused for 100 s.

**Cause.** Subprocesses end with their worker. A worker in which a task is traced in place ended with that task, a detach ended the session's idle workers at once, and a pause left them unused for long enough to be reaped.

**What failed.** A worker with a live child process took no more tasks, but stayed as an unused one would. All three ways passed. But it kept its locks too, and another model had an undebugged task fail on one after a detach.
Its earlier task had only used and closed a process pool, whose resource tracker is the likely child. So the fix is undone. Letting such a worker serve on would run production in a process that has been traced, and was not tried.

**Open,** with `test_a_marked_tasks_subprocess_outlasts_a_detach` and `test_another_jobs_subprocess_outlasts_a_catch`.
