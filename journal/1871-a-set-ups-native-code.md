# A set-up's native code emptied the client's file

Subject: Code, files and packages

**Found by** a model, as what [1563](1563-rows-that-native-code-empties-are-put-back.md) left.

**Cause.** Only imports were watched, as nothing tells of a set-up's start or end.

**The attempt.** A function's first task in a worker stands for the set-up. The rows are put back, and the task raises, if all of these hold: something unseen made the file before the first launch; the task can reach a set-up that the client has run; the file now holds only a start of what it held; and this worker's Python did not do that. A profile function would find the set-up exactly, but would slow every task of such a program.

**It failed, and is taken out.** A model's task drained such a file on purpose, beside a lazy lock. The task raised, and the drained rows came back. The client's own `open(path, "w")` was undone likewise. So the bug is open.

What stays: an exit handler that the client has too, and that has nothing to save, may no longer name a file of the client's to a command.

An exit handler's native code is not seen either. Workers mostly end just as the client's own handler saves, so a file that changes then shows nothing. Landlock would stop every truncation, the handler's own saves and SQLite's too. Neither was built.

**Tests.** `test_an_exit_handlers_command_leaves_the_clients_rows`. `test_a_set_ups_native_code_leaves_the_clients_rows` is expected to fail.
