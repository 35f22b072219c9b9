# A task's removal waits for its client

Subject: Code, files and packages

**Problem.** A task makes a file, returns its name, and calls `atexit.register(os.remove, name)`. In a plain call the file lasts as long as the program. A worker can end at any time, and took the file with it.

**Fix.** The guard passes over the removal, and gives it to the node (`fence/src/later.rs`), which waits on the client's pidfd. It needs no ptrace. A file that has been written since stays.

**Only a handler that is nothing but a removal waits.** A trial put off every removal of a task's handler. On paper that doubles rows: a handler that uploads or merges parts by a pattern, in a way that no guard sees, would find the same parts again in the next worker. So a clean-up in the program's own function stays listed.

**What goes at once.** A file that is empty, or holds only the worker's pid, may be a lock. A folder from `mkdtemp` is usually scratch, and a service that lives for weeks would keep one for each worker.

**Left.** A node that is killed forgets its removals, and the files stay. A client on another machine has no pidfd here.

**The client's open file is never removed.** A handler that archives a log, as loguru's does, took the client's later rows with it. Now they are kept, but the earlier ones are archived twice, which stays listed.

**Why the exit is not fenced.** It was designed, and not built. A refusal there has no task to raise in, and the fence cannot tell `cat parts/* >> all; rm parts/*` from a loss: it would pass the append and refuse the removal, and so double rows that are right today. A native save of tasks' rows would be dropped, where the guards keep it as `.unsaved`.

**Tests.** `tests/runtime/test_task_state_clean_ups.py`.
