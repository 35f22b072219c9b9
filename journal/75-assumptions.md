# What the code assumes, held against the sources

Subject: The code's structure, and its reviews

A model-made audit, by a model that wrote none of the code. "Seen" means that a test or a probe failed before the fix. Times
are from a development build on an overloaded machine, so they only tell seconds from minutes.

## CPython and `fork`

| assumption | checked against | result |
|---|---|---|
| The layout of 3.11's frames, and its `YIELD_VALUE` | `pycore_frame.h` and `opcode.h` of 3.11.7 | Right. |
| In-place evaluation means what Python does | `eval`, on 500 seeded expressions, and [fuzzing](76-fuzzing.md) | A call's arguments were evaluated before its function, which could give the wrong error. Fixed. |
| Parsing an expression has no effect | A task that records its warnings | **Wrong, seen.** Typing `'\d'` changed its result, as `compile` warns. A filter that matches only our file name now stands during the call. |
| Reading changes nothing outside the copy | A task with a named pipe | **Wrong, seen.** The expression took its data. An audit hook now refuses to open pipes and devices. |
| The copy sees the task's state | `random.random()` | **Wrong, seen.** `random` reseeds itself after a fork. Its state is now put back. |
| A 64 KiB expression cannot overflow a stack | Five kinds of chain, with the recursion limit at 10^8, on 3.11, 3.12 and 3.14 | Right. I had expected a crash. |
| A forked child leaves a session alone | A call in the child | Detaching was safe, but **`jobs()` hung, seen.** Every call now raises `SessionClosed`. |
| Only we set a trace function on 3.11 | Reading only | Wrong for a task that calls `sys.settrace`. Documented. |

For pipes, seccomp cannot see a file's type. Trapping `openat` would cover C libraries too, but needs code for each processor, so it
was not built. A C library that opens a pipe by itself can still read it.

## Raft and the store

Read against openraft 0.10.2's source and docs. I found no way to lose an acknowledged result.

- **A wrong guess.** A leader replicates entries before its own sync. Had it resumed in the same term after a crash, it could have
  reused their ids, and read from an old checkpoint, as the commit index is not saved. But `Engine::startup` makes it win a new term,
  and every lookup of a job goes through a commit or a read index.
- `append` must make entries readable at once, and call back only after the sync. It does.
- **Folders.** A new store was renamed into place before its own entries were synced, and an old one was emptied before its rename was.
  Either could leave half a store after a power cut, and a node that will not start. Only four folders above it were synced, and the list of
  voters not at all. All four are fixed from reading: no test shows them.
- A full disk is now tested on a 64 MiB tmpfs, wherever user namespaces are allowed.

## DAP

Read against `@vscode/debugprotocol` 1.68, for `initialized`, `continued`, `continue`, `next` and `disconnect`. The adapter differs on
purpose in three ways: a step never resumes other tasks, `terminateDebuggee` never ends an attached job, and it sends `continued`
events that the protocol does not need.

## Limits, tried as a user would

Huge, deep and cyclic values and exceptions, timeouts such as `inf`, NaN and 1e300, 500,000 launches, 1,100 breakpoints, 3,000 hits and
3,000 idle connections each got a clear answer. These did not:

| input | before | now |
|---|---|---|
| Endless printing that nobody reads | Client and node had 594 MiB after 4 s, and rising | Level at 127 MiB. Text is dropped, with a notice. |
| Cancelling 100,000 tasks that wait on one ref | No answer in 25 s: each searched the ref's waiters | 3 s |
| Endless recursion of tasks | No limit but the machine's threads | Refused at 10,000 deep |
| A cluster file or credential with no end | Read whole | Refused past 16 MiB |

Slowing the printing task would lose no text, but needs credit to flow down a path that retries and saved jobs keep changing. It was not built.

**Still short.**
- An error that climbs a deep chain of `get`s costs the square of the depth, as each level adds to its text: 0.9 s for 300 levels, 5.7 s for 1,000.
- A task's own launches were not held back. They [now are](19-back-pressure-in-tasks.md).
- A node whose fork server cannot start stays up. Its tasks fail at once, with the exit code.
- `node.log` is only set aside when its node starts.
