# A whole version of a database

Subject: Records and copies

**Problem.** A copy must read a SQLite database that production is writing, and must hold none of its locks while it is paused. A plain copy of the file was torn [20 times in 20](2660-confining-a-copy.md#the-trial).
Reading it in place is no better: a reader locks it, and in WAL mode writes to its index.

**Decision.** A file that begins with SQLite's magic is copied into the layer at its first open, with its log or journal (`confine/src/databases.rs`).

| option | why not |
|---|---|
| SQLite's backup API | A second SQLite in the process, which must match the user's. It writes to the real index, and the last connection to close moves the real log into the database |
| Always under a reader's lock | A writer with no busy timeout would fail because of a copy |
| Never with a lock | It does not end. With one writer in a tight loop, every try in 2 s was spoilt, in both modes, for a database of 2 MB |
| **With no lock for half a second, and then with a reader's** | Chosen |

## Why an unlocked copy is whole

- **With a log,** the database is copied first and the log after it. A page that a checkpoint has changed meanwhile came from that log, so replaying the log mends it, and checksums cut a torn end off. That fails only if the log has started again, which changes its header.
- **With none,** the file is read twice. If both readings are equal, and no writer had the exclusive lock between them, the file had those contents at a moment when it was whole. Times of change are too coarse for this, and a connection in WAL mode does not raise the file's counter. The journal goes along, so one that a crash has left is rolled back in the layer.

## With locks

In WAL mode it shares the first read mark. That stops checkpoints and no writer, so it may take as long as it needs. With no log, writers wait, so it gives up after 0.25 s and does not try again. The open then fails.

An encrypted database has no magic, and is copied as any file is.

**Test.** `test_it_reads_a_whole_database_and_holds_none_of_its_locks`: a writer moves money between rows at the two ends of the file, and a copy that is paused in an exclusive transaction must see a sum of 0.
