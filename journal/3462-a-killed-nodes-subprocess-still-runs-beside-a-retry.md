# A killed node's subprocess still runs beside a retry

Subject: Workers and their processes

**Found by** a model tester. A task started a subprocess with a session of its own, and the node's process group got `SIGKILL`. The subprocess ran on beside the job's retry. This is still open.

**Cause.** The fork server ends all that a worker leaves, but it is in the node's group and dies with it. The kernel then kills only each worker's own group.

**What was tried.** The fork server led a group of its own, and went back into the node's only while it imported a library, when it would not notice the node's end. The subprocess then ended with its node, in one run each of the tester's script and of a new test.
It was undone. Four tests in `test_node_process.py` hold that the fork server is in the node's group. That is what makes a kill of the group end every worker at once, by the kernel, and not whenever the server is next scheduled.

**Left to try.** A small process outside the group, between the node and its fork servers, that only adopts and kills orphans.
