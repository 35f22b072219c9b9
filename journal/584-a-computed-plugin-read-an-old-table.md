# A plugin that was found by two computed names read an old table

Subject: Module state

**Found by** a model, [testing from outside](475-what-the-last-repairs-of-module-state-broke.md). 0.4.0 has it too. Comparing with 0.4.0 showed a new one beside it: a `loaded` flag travelled without its rows, so the task found none.

**Cause.** [Only constants were in reach](507-code-that-no-task-names.md), as a client's list of rows would cost a process at each launch.

**Fix.** A changed global is in reach too if a module's function names it, none appends to it, and it is data of up to 10,000 objects and 1 MiB. If a module has a changed global that still stays at home, so do the flags that one of its functions both tests and sets.

**Cost.** In such a program, a change to one of those tables costs a process, even if only the client uses it.

**What is left.** Larger tables, and lists that a function appends to.

**Tests.** "behind two computed names" and `test_dispatch_by_name_costs_no_process_for_rows_that_a_module_gathers`, in `tests/runtime/test_task_state_reach.py`.

**The tables were taken out again, and that bug is open.** A model showed that an index travelled without the list that it points into, and a set of loaded keys without its large table. Both were wrong in silence, and right in 0.4.0. The rule for flags stays, as 0.4.0 ran that program too. It also drops a `DRY_RUN` that one function tests and sets, as 0.4.0 did, which is listed.
