# How a task and its process end

Subject: Workers and their processes

**Problem.** An interrupt was an asynchronous exception on a pool thread. It woke no sleep, lock or await, so those tasks were killed after half a second with no `finally`.
One that landed inside `logging` left its lock held for the next task. Workers were always killed, so buffered writes were lost, and their subprocesses lived on.

**The interrupt** is a real-time signal to the main thread, whose handler raises once.

- Not `SIGINT`: `asyncio.run` and users handle it, and a shell's background job ignores it.
- A signal that comes just before a system call does not end it, so it is sent again every 50 ms until the task has raised.
- `os.system` returns for no signal. After half a second unheeded, the worker sends its subprocesses `SIGTERM`. A check from outside found this one; 13 other ways to block had worked.
- The process is never used again. Finding out whether an interrupt did harm is not possible, and a fork is cheap.

**Subprocesses.** A process group for each worker is the usual way, but a node's group has to hold its workers, so that a machine can be frozen or killed as one. So the
fork server is a subreaper, and kills whatever comes to it that is not a worker. Each worker is one too: otherwise a live task's daemon would come to
the server, and be taken for a dead worker's. The price is that such a daemon's zombie stays until its worker ends. The server used to get `SIGKILL` when its
node died. It now gets `SIGCONT`, sees its socket end, and clears up.

**Leaving.** Python's own finalisation would write to every page shared with the fork server, and would miss objects that Rust still holds. So a worker
joins its threads, runs `atexit`, and closes each file that tasks opened, wrappers first. Other `__del__` methods do not run. Neither way was timed.

**Wrong guess.** I gave every leaving worker 5 s. A thread that a task leaves behind had had a minute in 0.3.0, so it still has.
