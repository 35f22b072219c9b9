# Tests for the open losses

Subject: Tests and their reviews

This entry is model-made. [Many known issues](3080-the-evidence-for-untested-issues.md) had been found only by reading. Those below were run, and each has a row and an expected failure unless it is mended.

## Worse than was written

| issue | what the run showed |
|---|---|
| A global behind `lazy import` | [2981](2981-names-and-containers.md) says that the task gets `StateError`. Of 16 combinations on Python 3.15, 14 were right and none raised. In two, a module has `lazy from rates import rate`, and **the task gave the import's value with no error** |
| An abandoned restore that has never started | It takes the witness from a later restore, and the key gives a second value. So a witness does not end every such loss |

## Mended

| issue | mend |
|---|---|
| A backup moves beside a stop | [3040](3040-a-drop-waits-for-the-worker.md) |
| [A `SELECT` at a stop](2901-a-select-at-a-stop.md) blamed a writer that had crashed | A live writer holds SQLite's reserved byte. If no try has seen that lock, the error says that a transaction was left. To roll it back in the fork's own version would give the rows, but the connection would have to write. That was not built |
| A subclass of a psycopg2 error with two arguments arrived as a plain `Exception` | Its own pickle calls the constructor with the message, and `Exception.__new__` may not allocate it. One more way now uses the class's `__new__`. It is not in `assemble`, whose failure tells the reader to use a native class's constructor. Such an error is still no `TaskError`, and inside a value it still has only its own pickle |

## Reproduced, and left

| issue | why no small mend |
|---|---|
| A saved job's record, as its submitter vanishes | The client would have to confirm each record, which [2905](2905-only-the-submitter-listens.md) rejected |
| A retry beside an existing process's work, or a method's thread or subprocess | Nothing says whose that work is. To blame each caller of an actor that has a thread would bar their retries for its life |
| The children of a top-level raiser, or of an attempt that is retried | See [2920](2920-a-raising-tasks-children.md) |
| Children that are too large to pass up | They need 9 GiB, so the test is a scene whose ten calls share one untouched gibibyte |
| A raiser's children count against a saved result | The store cannot tell those refs from the error's own |
| A paused task's late `cancel` | Only pausing the child would do, as [2921](2921-nineteen-seeds.md) says |

These were reproduced too, and no mend was tried: a grandchild's returned ref, a server's function on a read-only connection, a native read with no fanotify, a preloaded library's time, a resource that a new node never saw, a second cancel, a cancel in a refused cluster,
a marked task's module, an adopted task's id, an async actor's overlapping calls, and a logpoint on an `await`. The last fails on Python 3.14 and 3.15, and not on 3.11. The versions between were not run.

## Wrong guesses

- A restore that is abandoned for the old cluster also gave a second value when it was started. But that is just what a restore is for, so the test was dropped.
- My first test of a cancel in a refused cluster restarted the node. The job was then truly not running, and the test failed for a right answer.
- A kept asyncio future got no test. Plain asyncio cancels it too, so no right value was clear.
