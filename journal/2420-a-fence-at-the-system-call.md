# A fence at the system call

Subject: Code, files and packages

**Problem.** Each worker imports the program's modules again. The guards in Python see `open`, `os.remove` and some drivers' SQL, on the importing thread. They miss native code, commands and other threads, and each release added shapes. Of 15 programs that a model wrote afresh, eight lost rows, by `tar`, `find`, pyarrow, `mmap` and the like.

**Decision.** The node traces a repeated import with ptrace, and a policy judges each system call (`crates/fence`). The guards stay above it, as they turn common cases into right answers where the fence could only refuse, and as some nodes may not trace.

## Options

| option | why not |
|---|---|
| The fence in place of the guards | A trial broke 137 of 670 tests, many by new silent losses |
| seccomp or Landlock | Neither can be lifted, so tasks would pay or be confined |
| Syscall User Dispatch alone | It sees no other thread and no command |
| A tracer process for each import | A trial took 15 to 19 ms for a task in a new worker, against 10 to 14. It also needs `PR_SET_PTRACER` under Yama, which the node, an ancestor, does not |
| Tracing every repeated import | 2 ms each, and 0.1 ms for each call, for modules that only define things |
| Exempting modules by their bytecode | Nearly every real module has a decorator or a `getLogger`, so it would exempt none or be a guess |
| **Syscall User Dispatch as a tripwire, then ptrace** | Chosen. It is exact: to start or wake another thread is itself a call |

## Costs

Medians of 30 new workers, alternating with `per_worker`, in a development build on a busy virtual machine. The times are in ms.

| the import | its own code, unfenced | fenced | the whole task, unfenced | fenced |
|---|---|---|---|---|
| defines a function | 0.25 | 0.27 | 9.2 | 9.3 |
| 1,000 `os.stat` | 3.0 | 6.0 | 13.0 | 16.6 |
| one call that touches the wire | 0.27 | 2.0 | 10.6 | 12.5 |
| that, and then 1,000 `os.stat` | 3.0 | 117 | 13.8 | 128 |
| `git --version` | 4.0 | 23 | 14.8 | 34 |

The fourth row is why a library's import pauses the tracer. A paused thread's calls go unseen, so it speaks to its tracer by a signal.

## The policy's choices

- **An append passes.** The trial dropped it. But a line with a pid may be meant for each process, and a flush can carry a task's rows. A doubled line destroys nothing, and a dropped one would. So an import's own log line is still doubled.
- **The removal of what is empty is left out.** At first it was refused, which broke three tests of real habits: `rmtree` and `mkdir` of an empty output folder, and a flag that is made anew.
- **A thing is the code's own if the call that makes it has worked.** To look beforehand, as at first, can give a lock to the wrong one of two workers.
- **A database's log is part of it,** whoever has made the log. But a positioned write to a database that has a log passes. Whichever connection closes last must move others' rows out of a WAL, and that can be the import's.
- **A refused call fails, and the worker lives.** The trial advised killing it, as psycopg2 hung after a refused send. No send is refused here, and a live worker can raise `StateError` with a traceback. Only code that retries for ever is killed.
- **Only the client's disk is guarded.** On a disk that the client's import has not set up, two workers race to `CREATE TABLE`, and the loser of a fair race would be refused.
- **The debugger's copy is cloned with `CLONE_UNTRACED`.** Otherwise an expression typed in a fenced import could be refused, and so fail the job.
- **The tripwire never takes another's handler of `SIGSYS`.** At first it did, which killed the debugger's copy, whose filter traps each `openat`, as soon as an expression imported a module. With such a handler the code is traced from its start.

## What it breaks

An import that writes a SQLite row with the value that it has, or a row for each process, used to pass and now raises. The fence sees pages, and not rows. Four tests now say `per_worker`.

Nothing was deleted. `files/unseen.rs` and `check_command` are all that a node with no ptrace has.

**Tests.** `tests/runtime/test_task_state_fence.py`. `tests/known_issues/test_known_unfenced.py` runs the same programs under a filter that refuses ptrace.
