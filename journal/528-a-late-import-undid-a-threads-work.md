# A late import undid another thread's work

Subject: Module state

**Found by** a model ([362](362-imports-that-came-too-late.md)). While a task imported a module, what its other threads put in modules was undone.

**Cause.** The guard puts back all that has the client's contents, as those have the import's effects already. It cannot tell whose a change was.

**Fix, in part.** A module that imports none of the program's cannot change them, and gets no guard.

**What is left.** One that does. Dropping the guard while other threads run would apply the import's effects twice, and any program with a pool has such threads. Python's containers do not note which thread wrote.

**Tests.** "thread that works during an import that stands alone", in `tests/runtime/test_task_state_modules.py`. `test_a_late_import_keeps_another_threads_work` is still expected to fail.
