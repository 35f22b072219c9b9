# A guess never drops a version

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs.

**How it showed.** Tasks left rows in a part file, a `StringIO` or a log handler. The exit handler merged them into the shared file and removed its part. The merge was thrown away, with no copy. An `INSERT OR REPLACE` of such rows was refused.

**Cause.** [The guard on exits](1370-a-workers-exit-overwrote-the-clients-file.md) acted on two guesses as if they were proofs: an unchanged digest of the modules meant that there was nothing to save, and any read meant a merge. Each earlier repair had made a guess better, and left the next mistake as costly.

**Fix.** Every save over another's version now reaches one function, which has both versions' bytes. Only contents let a version go: the worker's if it is empty, equal or just what the import read, and the other's if the handler has read it and the new one has all its words in order. Otherwise the guesses choose which gets the place, and the other is kept beside it.

The guess is also less blind. It looks into buffers and log handlers, tells -1 from -2 (their hashes are equal), and counts any other file of this run that the handler reads. SQL at the exit still depends on it alone.

| option | verdict |
|---|---|
| Delete the digest, and go by contents alone | Not built. A default such as `{"count": 0}` was never read from the file, so it looks new, and would take the client's place after a mere comparison |
| Accept a merge only if it holds all of the other's words | Not built. Sums, pickles and compressed files would all go aside |
| **Contents decide what may go, and the guess only the place** | Built. A handler that adds up numbers leaves one hidden `.replaced` file for each worker |

**Left.** A handler that only compares, while tasks have new rows, moves the client's version aside. A merge whose result happens to equal what the import read is dropped. A handler's `DELETE` of its own import's row is refused.

**Tests.** `tests/runtime/test_task_state_rows.py`, `tests/runtime/test_task_state_exits.py`.
