# Each worker saved the client's buffered rows again

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs. Tasks read a module's list, and each worker's exit handler added the client's rows to the table once more.

**Cause.** As it ends, a worker takes the client's items out of a buffer. It knew one only if the code emptied it, or opened a file with `"a"` by position.

**Fix.** Any appending mode counts, by keyword too, and so does a plain `INSERT` in a module that empties no table.

This still reads the code's shape. The items must go before the handler runs, and only its later effects show whether it adds them or saves them whole.

**Left.** A handler that appends through a helper, an ORM or a server.

**Test.** `test_a_handler_does_not_add_the_clients_buffered_rows_again`.

**Undone** in [1873](1873-the-new-guards-disturbed-right-programs.md).
