# `> /dev/stderr` emptied the node's log

**Found by** a model, testing from outside. A task's shell step ran `echo careful > /dev/stderr`, and that word was all that `node.log` then held.

**Cause.** Workers had the log's file as descriptors 1 and 2. On Linux, opening `/dev/stderr` opens that file afresh, and `>` truncates it.

**Fix.** They have a pipe, which a thread of the node copies to the log. It drops what a full disk refuses, where a task's write used to fail.

**Cost.** What is in the pipe when a node is killed is lost.

**Test.** `test_a_shells_redirection_to_standard_error_leaves_the_log_whole` in `tests/cluster/test_logs.py`.
