# An import kept a task's context for later tasks

Subject: Workers and their processes

**Found by** a model tester. A task set a customer and a rounding, and called `strptime`, which imports a module. Every later task in that worker had both. An `async def` task had the opposite fault: what its import set was lost, so three calls gave EUR, USD, USD.

**Cause.** A module runs once, so what it sets must outlive the task that imported it. The worker kept *all* of the task's variables if `sys.modules` had grown. It read them from the task's context, though a coroutine runs in a copy of that.

**Options.**
- Run each import in the thread's own context. A context cannot be entered twice, and the importing task needs the values too.
- Keep the variables whose values are new at the task's end. That cannot tell the import's from the task's.
- Compare the current context as the outermost import begins and ends. Chosen: it works in any copy and on any thread.

**Fix.** `import_contexts.rs` lists what each import changed, and a thread takes what it lacks as a task ends or loads. `decimal` changes one object in place, so its fields and traps are compared one by one. Threads of a shared worker now get imports' variables too. A task pays two comparisons of counters, in place of two lengths of `sys.modules`.

**Three regressions,** found by a model tester. A plug-in that a task runs by `exec_module` passes no hook, so its rounding was lost: for such a module all the task's variables are kept, as before. And an import on a helper's thread reached later tasks: that is no longer noted. So did one inside `decimal.localcontext()`: its settings are now dropped if the task ends with another context.

**Left.** That last check cannot see an `async def` task's context in a worker that has yet to use `decimal`. An import that sets a variable to the value that its task has just set shows no change, and later tasks lack it.

**Test.** `test_later_tasks_get_what_an_import_set_and_nothing_of_its_tasks`.
