# A set-up's native code emptied the client's file

**Found by** a model, as what [1563](1563-rows-that-native-code-empties-are-put-back.md) left.

**Cause.** Only imports were watched, as nothing tells of a set-up's start or end.

**Fix.** A function's first task in a worker stands for the set-up. The rows are put back, and the task raises, if all of these hold: something unseen made the file before the first launch; the task can reach a set-up that the client has run; the file now holds only a start of what it held; and this worker's Python did not do that. A profile function would find the set-up exactly, but would slow every task of such a program.

An exit handler that the client has too, and that has nothing to save, may no longer name a file of the client's to a command.

**Cost.** If a command or another process empties such a file on purpose during that task, its rows come back, with an error.

**Left.** A set-up that only a later task runs, and an exit handler's native code. Workers mostly end just as the client's own handler saves, so a file that changes then shows nothing. Landlock would stop every truncation, the handler's own saves and SQLite's too. Neither was built.

**Tests.** `test_a_set_ups_native_code_leaves_the_clients_rows` and the two after it.
