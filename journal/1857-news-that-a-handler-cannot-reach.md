# A memo let an exit handler put old rows back

Subject: Code, files and packages

**Found by** models, in [1560](1560-exit-handlers-put-old-rows-back.md) and [1693](1693-the-new-rules-disturbed-right-programs.md).

**How it showed.** Tasks had filled a memo. A handler that never used it then emptied the client's table, or compared its old copy with the client's file and moved that aside.

**Cause.** Any change in any module counted as something to save, and so did any native object.

**Fix.** Each global has its own digest. As a handler that the client has too begins, its code is followed through the globals that it names. If it can reach no change, it has nothing to save: the client's own call does all that it could. Whatever cannot be followed counts as before: a library, a wrapped function, an argument that no global holds, `globals()`, the environment or the pid. The digests have moved to Rust.

**What failed.** The first version looked at the stack as the handler wrote. Of 13 model-written handlers, three lost their tasks' rows: one behind `contextmanager`, one that read a shelf, and one that had already emptied the list which an earlier handler had filled. Hence a profile function, which sees each handler before its first line.

**Cost** (not measured). Handlers run under that function if tasks have changed any data.

**Left.** [A handler that does have new rows](1862-what-no-effect-tells-apart.md).

**Tests.** `test_an_old_copy_replaces_nothing`, whose "compared" cases are exact again, `test_it_does_so_though_tasks_may_have_left_the_handler_work` and `test_a_handler_saves_the_rows_that_it_reaches_in_any_way`.
