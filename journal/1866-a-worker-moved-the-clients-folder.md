# A worker moved the client's folder

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs. An exit handler removed `final` and renamed `draft` to it. A worker did so first, and the client's handler then removed all the output. An import that set the last run aside did that again in each worker.

**Cause.** Only plain files were judged.

**Fix.** To move a folder is to move each file in it, and each is judged so. A handler that the client has too leaves a shared folder's move to the client.

The first version also refused an import's move of a folder that it had just made, and that its own command had filled.

**Test.** `test_a_worker_does_not_move_the_clients_folder`.

**Undone** in [1873](1873-the-new-guards-disturbed-right-programs.md) for most handlers.
