# `> /dev/stderr` emptied the node's log

Subject: Workers and their processes

**Found by** a model, testing from outside. A task's shell step ran `echo careful > /dev/stderr`, and that word was all that `node.log` then held.

**Cause.** Workers had the log's file as descriptors 1 and 2. On Linux, opening `/dev/stderr` opens that file afresh, and `>` truncates it.

**Fix.** They have a pipe, which a thread of the node copies to the log. It drops what a full disk refuses, where a task's write used to fail.

**Cost.** What is in the pipe when a node is killed is lost.

**Test.** `test_a_shells_redirection_to_standard_error_leaves_the_log_whole` in `tests/cluster/test_logs.py`.

**The pipe first made a new bug,** which a model found by testing it. All workers shared one open pipe, and so its `O_NONBLOCK` flag, which means nothing on a file. After one task's Node.js or asyncio had set it, other clients' subprocesses failed with `EAGAIN`.
Each worker now opens the pipe again after its fork: `test_a_task_that_unblocks_its_output_leaves_other_workers_alone`. Later tasks in the same worker, which are the same client's, still inherit the flag.

**It made a second,** which a model found by reading: `os.fsync` of a task's output raised `EINVAL`, as it does for any pipe. Where the output is a pipe, a worker's `os.fsync` and `os.fdatasync` now pass over that error for that pipe alone.
The first try replaced them only in `os`, and missed a module's `from os import fsync`, whose value comes from the client under the name `posix.fsync`. A subprocess's own `fsync` still fails (`test_a_tasks_subprocess_can_sync_its_output`, an expected failure). Only a file would mend that, and a file brings the first bug back.
The test is `test_a_task_can_sync_its_output_and_no_other_pipe`.
