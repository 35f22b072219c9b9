# Confining a copy

Subject: Records and copies

**Problem.** A caught call holds a customer, and a stop inside a transaction failed 18 of 20 other bookings in a model-made trial. A copy of the call holds nobody, but it repeats the call's writes.
Reopened records had a seccomp filter that refused every write, so a task ended at its first log line or `sqlite3.connect`, and their workers' imports ran unconfined.
Both need writes that seem to work and reach nobody, for native code and commands too, on nodes that have no privileges.

**Decision.** A seccomp filter with user notification, and a supervisor that makes each change in a private layer (`crates/confine`). It takes the place of the records' filter and audit hook.

## The trial

One Python script, run as `nobody` on a 7.3 kernel in a busy virtual machine. Containers and other kernels were not run: what is said of them is general knowledge.

| option | result | elsewhere |
|---|---|---|
| User and mount namespaces, with an overlay | The namespaces worked, and one folder took 5.6 ms. An overlay of `/` gave `EINVAL`, so each folder with no mount below it needs its own. A write below a folder whose group was root's gave `EOVERFLOW`, as that id is not mapped. **20 of 20 copies of a 10 MB database with a busy writer were torn** | Docker's default filter refuses `unshare`, and Ubuntu restricts it since 24.04 |
| Landlock | It refused a write, and let `chmod`, `utime` and `flock` through. It can only refuse | It must be built in and enabled |
| ptrace, with a filter that picks the calls | 363 µs for each call, by `strace --seccomp-bpf`, against 1.2 µs. It could rewrite any path, `chdir`'s and `execve`'s too | It needs each processor's registers, and the expressions' forks are untraced on purpose |
| A filter that traps into a handler in the process | Not run: a command loses the handler at its `exec` | |
| **seccomp with user notification** | It worked, and a command inherited it. 178 µs for each call with a Python thread as the supervisor. **The built one takes 23 µs** for a `stat` of a symbolic link, in a development build (2,000 calls, one run) | Docker's default filter allows all that it needs |

Namespaces would still have needed a filter, for sockets, commands and databases. So the filter alone is one mechanism, where they would be two.

## Why it fails closed

- The filter lets by only the calls that the fence's table knows to be harmless. Every other waits for the supervisor, and fails if that is gone.
- No call that could change a real file is passed on to the kernel. The supervisor makes it, at a path in the layer. So a second thread that rewrites the path after the check gains nothing.
- A worker that cannot be confined installs none of the client's code.
- Confinement is one of a call's options, and part of a worker's profile. The worker and the owner each put it on every launch. It is not in the marker, which a detach removes.
- A confined worker tells its node of no imports, since a fork server would repeat them unconfined.

## Choices

- **The supervisor is a thread of the worker.** It is an ancestor of each command, which Yama asks for, and it dies with its worker. It has its own table of descriptors: closing a file there would otherwise drop the worker's POSIX locks on it, and SQLite's with them.
- **A layer's state is all on disk,** so the workers of several nodes on one machine share it with no protocol.
- **An effect is a pause from outside.** The thread is blocked in its call, and the tracer could already show such a thread as paused. So C libraries stop as Python does, with no list of functions. The cost is a call that keeps Python's lock: it fails after 3 s. `subprocess` is told not to use `vfork`, which does that on early 3.11. `os.posix_spawn` always does, so an audit hook judges it beforehand.
- **`allow` steps as `next` does.** If it resumed, it would have no stop to give when the task then ends.
- **A command's key is its whole line,** or allowing one `sh -c` would allow all. What it runs in turn needs no stop, as it is still confined.
- **A log that is only appended to is not copied** until it is read. An import's `FileHandler` would otherwise copy gigabytes.
- **A copy is not tied to its original's node,** so that it outlives that machine. A call that names a node keeps it.

## Wrong guesses

- Confined workers first came only from the plain fork server, for fear of what a preloaded library has open. A copy that used pandas and pyarrow then took 2.4 s, and a test that opens two records with pandas 8.5 s. A fork server already refuses a library that leaves a thread or a file open, so confined workers now use the servers that production has made. A rerun of a task that uses pandas then came to its first stop in 0.05 s (two runs, a development build).
- A call that keeps Python's lock was to stop just after its refusal. The task often ended first, with no word. The refusal is now always a `log` event.
- A refused command stopped again at once, as `subprocess` tries the next folder on `PATH`. A step's refusal now holds for the same effect until that step lands.
- `get_actor` found nothing in a copy, whose client is another. A copy now has its original's namespace.
- A rerun said `<Quote object>` of both results, as nothing that a `repr` may hide is shown. The two pickles are now compared field by field, and only numbers are shown.
- A step off the end of a copy failed with "the first reader is a client", ahead of the result. It now fails with the result.

**Tests.** `tests/debugger/test_copies.py` runs one function of some thirty file operations in a copy and for real, and compares all that each saw.
