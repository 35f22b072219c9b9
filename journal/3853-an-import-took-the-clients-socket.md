# A worker's import took the client's socket

Subject: Code, files and packages

**Found by** a model tester. An import removed a stale Unix socket and bound its own. Since tasks run in the client's folder, each worker's import took the path from the client, with no error.

**Cause.** The guards and the fence protect only plain files, folders and links.

**Fix.** A repeated import or set-up on the client's machine gets `StateError` if it removes a socket that was bound in this run, before the worker began. An exit handler's removal is skipped. To bind the worker's socket at a stand-in path would let the program run, but a task that waited on it would hang.

**Left.** A removal by a command or by native code passes.

**Test.** `test_a_workers_import_leaves_the_clients_socket`.
