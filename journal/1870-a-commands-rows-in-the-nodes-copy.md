# A command's rows went to the node's copy in silence

Subject: Code, files and packages

**Found by** a model, as what [1550](1550-rows-went-to-the-nodes-cache.md) left.

**Fix.** Each word of a command is taken for a path. Those in the copy are judged as the task ends, as Python's own writes are.

**Left.** Native code in the worker, and a command that finds its file by itself. To look through the whole copy after each task was not built. Workers share the copy, so one would raise for another's scratch file or log.

A database that an import makes in the copy is still empty. To refuse it would also refuse an import that builds its own look-up table there, which is right today. The client's account of its files does not tell the two apart.

**Tests.** The `command` cases of `test_a_task_that_leaves_rows_in_the_nodes_copy_raises`.
