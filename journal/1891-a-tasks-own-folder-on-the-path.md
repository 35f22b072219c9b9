# A folder that a task put first on the path came second

Subject: Module state

**Found by** a model, as what [1552](1552-a-late-import-found-another-module.md) left.

**Cause.** The bundle's finder comes before Python's.

**Fix.** It yields to the path's first folder, if a task has put that there and the client has not imported the module.
The first version compared paths as text. With `HERE + "/.."` it would have read the node's file in place of the one that was shipped.

**Left.** A node that lacks the folder uses the shipped module. Its name is computed as the task runs, so the client cannot know to ship it.

**Tests.** `test_a_late_import_follows_pythons_order`. `test_a_late_import_follows_a_folder_that_only_the_client_has` is expected to fail.
