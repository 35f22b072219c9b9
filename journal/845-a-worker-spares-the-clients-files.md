# A worker spares the client's files

Subject: Code, files and packages

**The problem.** Each worker runs imports and set-ups again. On the client's machine, `open(PATH, "w")` there empties the client's rows. 0.5.0 spared only a file that an import had left open ([527](527-an-import-emptied-the-clients-file.md)), or a set-up that did nothing but write one ([711](711-a-cached-set-up-emptied-the-clients-file.md)). Two known issues lost rows.

| option | verdict |
|---|---|
| Read the code for what it writes | That was 711. It misses every library that writes, such as pandas. Not extended |
| Refuse every write to a file that the client has written | It refuses a task that rewrites its input on purpose. Reasoned, not built |
| Turn each such `"w"` into `"a"` | It doubles headers, and breaks JSON in silence. Reasoned, not built |
| **Note who wrote each file, and act only where a worker repeats that** | Built |

An audit hook in the client notes the program's functions on the stack at each write. That list goes at the head of each function's pickle, and not in the module state, so a new file needs no new process.
A worker's repeat gets a scratch file. After an import, a file that is still open is joined to the client's, to append. After a set-up, the scratch file must equal the client's, or the task raises. Removing, replacing and truncating raise at once.
A function that has no branch before its write is no set-up, as the plain call would replace the file too.

## What the first version got wrong

A model's review and the existing tests found these.

- **A step emptied the file.** A debug worker imports before it has any function, so it had no list. `head+row` became `head`. It now ends before such an import destroys a file. The first two tests of this passed without the fix, as only a module's function is imported ahead.
- **A worker's import can come after the client's next write,** which no list has. So every import now counts as a writer of any file that has changed since the client began.
- That made `tempfile` raise, as it makes a file and removes it. A worker now notes the files that it makes.
- `file.truncate(0)` has no audit event, and lost rows. It was one of six ways of writing that were tried, each in an import and behind a flag. pandas, numpy, `shutil.copy`, `zipfile` and `logging` lost none.
- A preloaded numpy kept the plain `open`, so `savetxt` raised on a warm node and ran on a cold one. The fork server now replaces `open` first.
- Code that `exec` ran passed for an import.
- Another model, testing from outside, lost rows by `open(p, "a" if started else "w")`, where no line is skipped, and by a cached set-up that removes a file which another function wrote. A function that may append now counts as a set-up. One that is cached, or tests what it assigns, may destroy no listed file, whoever wrote it. These readings only raise, and a guard of another shape can still be missed.
- **Under load, 210 of 11,160 rows were overwritten,** in that model's run. A new worker appended only if it stood at the file's end, and another process could move the end first. It now always begins by appending.

## Cost

CPU time in a task, the best of seven rounds in each of two runs, on a busy host. The new figures are of a debug build, and came before the check of listed files, which adds up to two `realpath` calls to a write.

| | 0.5.0 | now |
|---|---|---|
| open to write, and close | 8 and 15 µs | 39 and 29 µs |
| open to read, and close | 7 and 12 µs | 10 and 9 µs |
| `id()`, which raises an audit event | 56 and 93 ns | 149 and 81 ns |

A launch that follows no new file and no import reads four atomic values, and runs no Python. That was not timed.

**Still open.** A subprocess or native code is not seen. Nor is a set-up that the client first runs after the launch, or before `import hopstep`.
