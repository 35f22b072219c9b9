# Adopting only what nobody could tell

Subject: Adoption and second copies

**Found by** a model tester, in two scripts.

**How it showed.** A parent that is safe to repeat began from a new named actor, or an emptied file, and had three children add to
it. Its worker died above a paused child. The retry adopted that child, whose addition had gone to the old state, and production
got 11 for 111. In the other script a parent put its child's ref in a queue and raised. The adoption failed that ref for the queue's reader.

**Cause.** A key proves equal inputs. It does not prove that the orphan's work so far still counts, or that its old ref has no reader.

**The choice.** Promise 3 says that a paused task runs once, and promise 4 that the result is the undebugged one. Here they conflict, and the
result wins: the launch waits as a twin does, and runs after the resume. The paused attempt never restarts, and nothing runs beside it. The second
run is an open miss of promise 3, though an undebugged run with that fault makes it too.

**Design.** Each attempt has `Deeds`, which go up the tree ahead of results. A launch does not adopt if:

| the retry, with its descendants, has | and the orphan, with its descendants, has |
|---|---|
| made or called an actor | made or called one |
| emptied, overwritten, moved or removed a file that had contents | written a file of that name, or may have |

Nor does it if the attempt that *raised* had given an unfinished ref to an actor or a saved job. After a crash those refs fail with no debugger too.

An orphan whose work is wiped out ends at its resume, and refuses steps, or its next line would write into the retry's state. A twin with other
arguments had the same fault, which no script showed: its original finished after the resume, so the total had its share twice. That one now ends too,
if the retry has reset anything.

**Options that lost.**

- *Ask the old owner whether anybody holds the ref.* A lost parent's other children hold it in most programs, so nearly nothing would be adopted. And a ref
  that is only an argument of one that an actor holds would be missed.
- *Give the result to both owners.* It keeps both promises, but an attempt would have two readers of its holds, its refs and its failures.
- *For files, compare the emptied file's modification time with the orphan's start,* which needs no watch on the orphan. The kernel's clock for files ticks
  every few milliseconds, and a parent often writes a file of its own just that long before a launch. Either error would then come by chance.

**Files.** An audit hook gives the names. It cannot be removed, so a process gets it only with a marked task, a debugged retry, or a task that a catch
may stop midway. Of any other orphan, as after an attach, nothing is known, and any emptied file prevents its adoption. An appended log prevents none.

**Cost.** An unmarked task that uses an actor sends its owner one message, unless it is a job's top. More paused calls run again after a crash.

**Not ended.** State in a database or another service, and files that native code or a subprocess writes. A plain task that only the first attempt launched,
with the paused task's ref as an argument, still fails at the adoption. So does a ref that left-running work gives to an actor afterwards.

**Tests.** `tests/debugger/test_unadoptable.py`.
