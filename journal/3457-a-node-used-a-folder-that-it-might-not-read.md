# A node used a folder that it might not read

Subject: Code, files and packages

**Found by** a model tester. A node of another user shared the client's machine, and a data folder in `py_modules` had mode 0700. The task's `glob` found nothing, and the job saved 100 for 120.

**Cause.** Beside its client, a worker uses the client's own folder. It checked only that it was the same folder.

**Fix.** If the client is another user's, the worker first checks that it may read all of it, and otherwise uses the shipped copy. Always using the copy would have been simpler, but would refuse tasks that write to a folder which the two users share.

**Cost.** Each such worker walks those folders as it starts.

**Test.** `test_py_modules_that_the_node_may_not_read_come_from_its_copy`.
