# Addresses, late imports, closures and finalisers

Subject: Module state

Five known issues of module state were left after [the rule](830-one-rule-for-module-state.md). The programs are model-written.

| issue | outcome |
|---|---|
| An `id()` inside a key, or in a table that is used in other ways too | Raises, at the `id()` |
| The `id()` of an argument | Ray's answer: it is a copy |
| A thread read a module that another's import had yet to fill | Right: its `import` waits. After 20 s it raises |
| A late import undid other threads' work | Right for what the task's code writes |
| Equal closures shared what `fill(table)` changed | Right if `fill` is the program's |
| An object lives until the next launch | No fix. It is now a stated limit |

**Addresses.** To translate every such number [breaks serial numbers](525-keys-that-are-addresses.md). To give `id` the client's numbers would crash `ctypes.cast(id(x), ...)`. So the key stays, and the worker knows which of its objects it stood for. Python's audit event for `id` then raises in the program's own code. Only a worker with such a key has that hook.

**The waiting import.** [To hold the module's lock](716-state-beside-another-thread.md) would hang an import that waits for a thread. But each `import` of a loaded module reads its spec's `_initializing`, so a property there can wait, and give up. Python 3.11 swallows an error from it, so the task raises as it ends. A thread that is itself importing does not wait, which rules out a cycle.
A thread that begins its own `import` in the moment between another's taking the lock and listing the module is not held back.
The first property hid hopstep's own hook on that attribute, so the node took the worker for importing ever after. No test of state showed that; one of priorities did.

**The undone work.** The guard [cannot tell whose a change was](528-a-late-import-undid-a-threads-work.md), and need not. What a task's threads write is, by the rule, the worker's own. Had the client's import changed that, it would have stayed at home. So the guard leaves those places alone.
The list of them is part of the state, which parts workers between functions. So it is sent only if the program mentions threads and has a late import of its own.
A first idea was to guard only what the client had changed. It fails in silence if the client has cleared what an import added. To raise if another thread had used the CPU would fail each pool whose threads import a plugin.
A shared place, or an object that the client made, has the import's effect already and may also have a thread's. Containers do not note who wrote, so that has no fix, and the manual says what to do.

**Closures.** A closure with mutable variables is now numbered if a function of the program's that it can name writes to a parameter. That errs towards an upload. A library's `heappush(table, x)` is not seen. To see every change, a worker would compare each closure's data after each task, and the number would have to move from the pickle into the call and its key for adoption. That was not built.

**Finalisers.** [Four ways were weighed](526-a-late-finaliser.md), and none is new. The watch compares by address, so it must hold what it compares.
