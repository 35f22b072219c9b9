# A full disk failed jobs that wrote nothing

Subject: Code, files and packages

**Found by** a model tester. With one node of four on a full disk, 33 of 40 saved jobs stored `OSError`.

**Cause.** A worker writes the node's copy of the client's code when a package or a subprocess first needs it. The error of that write became the task's own, and the quick failures drew more work to the node.

**Fix.** The worker notes the failure, and its task ends as one that does not fit the node, as for a package of another version. It is tried elsewhere, and its function avoids that node for a minute.
That holds even if the task caught the error, as it may then have returned a fallback. The worker leaves, since an import may have done the same.

**Left.** A task with no retries that had begun fails, with an error that names the node. So does one that fits no node. An actor's method sees the error itself.

**Test.** `test_a_task_goes_elsewhere_if_its_node_cannot_write_the_code`.
