# Adopting only what is known to be harmless

Subject: Adoption and second copies

**Found by** model testers, in six scripts. [3164](3164-resets-that-adoption-misses.md) has the first two.

**How it showed.** A parent that is safe to repeat lost its worker above a paused child. Its retry began afresh, adopted the child, and gave 10, 11 or 0 where 110 or 111 was right.
It had begun afresh by `kill`, `truncate(0)`, a saved job, an actor, a moved folder, a database, or a task for which only a middle task waited. Or the child had read a file that the retry rewrote, or had the handle of the lost attempt's actor.

**Cause.** [3303](3303-adopting-only-what-nobody-could-tell.md) had a list of resets, and adopted for anything else.

## The rule

It is turned round: a launch adopts unless both sides *may* have dealt with the same state, and what is not known to be harmless may be anything.

| the paused work has | the retry has only read or appended | has changed files | has done anything else |
|---|---|---|---|
| computed, printed or launched tasks | adopts | adopts | adopts |
| written to the file of a `logging` handler | adopts | unless it is that file | adopts |
| read, appended to or changed files | adopts | unless it is one of those | waits |
| done anything else | adopts | waits | waits |

"Anything else" is a socket, a pipe, a subprocess, a signal, `ctypes`, an actor, a saved job, a write that nothing explains, and all that was done before anybody watched.
A moved folder or a changed link counts as every file. Two actors' handles are never equal. A launch that waits runs after the resume, as it would have with no debugger, which is an open miss of promise 3.

## How effects are seen

| option | verdict |
|---|---|
| Python's audit events, as before | They miss `file.truncate`, descriptors that were already open, and every native driver |
| The kernel's counts of writes, sockets and children alone | `syscw` does not count `send`, a connection that libpq opens and closes leaves no trace, and a count cannot tell a log from a ledger. So it would both miss a PostgreSQL reset and refuse every task that counts its runs |
| Voluntary context switches | Every sleep and each turn of Python's lock is one, so adoption would come by chance |
| ptrace or seccomp, as for imports and copies | They see all. But a thread has one tracer, which the fence needs, and a filter outlives the task and changes how its subprocesses run |
| Checking at the adoption that the files still stand | It says nothing of services, and a retry's siblings can write equal bytes |
| **Both: the C library's calls are classed, and the kernel's count must agree** | Chosen |

Only the chosen one was built; the others were judged by reading.
Each loaded library's imports of about 60 functions are pointed at one detour, which notes the call and passes it on. The list is of the ways out of a process, which is closed, and not of the ways to reset something.
A write that bypasses it, as by `fwrite` or a raw system call, shows in the kernel's count for the task's thread, which is read as it starts, waits, pauses and ends.

Only marked tasks and debugged retries are watched. A catch no longer puts an audit hook in production's workers, and unmarked work no longer reports its use of actors.
The price is that a task which was caught midway counts as having done anything.

## Wrong guesses

- I first left out what ran while the tracer was told to look away. The worker's own `open` does that, so `write_text("")` was missed.
- I first had any two changes of files conflict. Two tests whose tasks each write their own pid file then lost their adoptions, and so would tasks that count their runs that way.
- A retry's deeds travelled only in its launches' markers, which misses a reset that ends after the launch of a middle task. Each now also goes straight to the session.
- Reads counted only as a file was opened, and not for source. A model tester got stale answers through a SQLite connection that was open already, and from a generated `settings.py`. Each read now counts.
- An adopter did not inherit its orphan's deeds, so a second retry could have wiped them out unseen.

## Measured

Of nine tasks with no effect, seven are adopted below a retry that resets a service: with numpy, pandas, pydantic, a thread pool, asyncio, a 50 MiB `put`, and tracebacks that are printed.
A write of one byte to a file takes 4.5 µs in a marked task, against 0.8 µs, in a debug build on a busy machine.
Those that import polars or start uvloop wait, probably as the first uses `ctypes` and the second a pipe. Resets through psycopg 2 and 3 were seen on a real server.

**Not ended.** A write to a map that was made before the task began; raw system calls other than writes, or on other threads; a log that another process empties; and state that is only in which files exist, or in the order of appends.

**Tests.** `tests/debugger/test_deeds.py`.
