# A connection that its class had made was not checked

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs. An import's `DELETE` through `sqlite3.Connection(path)` emptied the client's table.

**Cause.** Only `connect` was wrapped.

**Fix.** In a program that calls the class, its name stands for one whose call goes to `connect`, and which takes every connection for its instance. Python's audit event for a new connection was considered, but the plain class has no weak references, which the tracer needs.

**Left.** A direct call of the program's own subclass. Give that to `connect` as its `factory`.

**Test.** The `Connection` cases of `test_an_import_leaves_a_row_that_a_foreign_key_names`.

**Undone** in [1873](1873-the-new-guards-disturbed-right-programs.md).
