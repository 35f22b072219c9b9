# The last rows with no test, and a twin's clock

Subject: Tests and their reviews

These were known issues that gave a wrong answer with no word. The work is model-made.

## A list that lacks tasks

`tasks --all` showed what the nodes still had as if it were the whole job. Records are not copied, so the list can only say what it lacks.

| sign | says |
|---|---|
| No row or live task is the job's own | The top-level task is missing, and an unknown number of others |
| The rows count more launches than there are children | How many are missing. `keep` already counted so, and both now use that code |
| A task is live or has failed, and a node was lost since the job began | Whatever was on that node is missing. A live task's launches are not counted, and a failed attempt may have had a later one |

An error would hide the rows that are left, which are what an engineer has after a crash. So it is a warning, as for `keep`. A whole job gives none, whichever nodes are lost.
To count a live task's launches would add to every launch, so a child of one whose record has expired is still left out with no word. The manual says so.

## A twin's clock

A retry's call that may repeat a paused task waits. Its caller's `get(timeout=)` stopped, but `time.monotonic()` left out none of a pause of 9 s.
The wait had the pace `Stopped`, as for the debugger's own set-up, and a task's readings show lag only once it has met the pace `Paused`. The twin's result now has that pace.
My first change covered the two places where a guard holds a twin, and mended two of three tests. A marked twin waits in a third, for its session's answer, and its owner did not know why. The session now tells it.
To show any long `Stopped` would have needed no message, but a slow start would then change the type of a task's readings.

**The test.** It had a timeout of 2 s in a pause of 3 s, and failed when a cold start took those 2 s. That had been [loosened to 8 s in 9](1080-a-review-of-changed-checks-and-dropped-issues.md).
The timeout is 2 s again. It may fire only after the resume, and only once 2 s have passed outside the pause, which the test measures. The limit of 8 s stays beside it, and both jobs' clocks must leave out the pause.

## The others

| issue | outcome |
|---|---|
| A module is ended halfway through filling a database, to give way for a variable | Mended for `sqlite3`, whose audit event was already heard. Other drivers give no event |
| Two workers open one file with `"w"` | Open. A mark at the `open` would make a retry raise for its own first attempt's file, and ordinary tasks for each other's |
| A cache that read a library's option | Open. Nothing notes which options a call reads |
| A late import undoes a thread's change to a shared place | Open: [containers do not note who wrote](1012-ids-threads-and-closures.md) |
| A library sees a later variable | Open. The environment is the process's, so hiding a variable would hide it from other threads too |
| A client that is cut off with a minority loses its pins | Open: [it cannot tell that from a dead majority](1140-pins-on-a-cut-off-node-and-a-loading-twin.md) |
| A heartbeat in the awaiting event loop | Open. The loop has one clock, and to tell a heartbeat's timer from a timeout's is a guess |

Each open one now has a test that is expected to fail.
