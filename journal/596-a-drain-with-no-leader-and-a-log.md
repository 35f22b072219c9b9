# `SIGTERM` with no leader, and output that missed the log

Subject: Membership and draining

**Found by** a model, testing from outside.

*A node got `SIGTERM` while the voters had no leader for 6 s.* It tried for 5 s to say that it was draining, so nobody learnt it. It took new tasks until `--drain-for` ran out, and killed them. It now keeps trying for the rest of its life.

*Under `hopstep node`, what subprocesses printed went to standard error,* and never to `node.log`. Only `up` pointed a node's own descriptors at the log. Fork servers now get the log's file. An embedded node's log is deleted with it, so there
such output still goes to the script's standard error.

**Tests.** `test_sigterm_with_no_leader_drains_once_there_is_one` in `tests/cluster/test_drain.py`, and the last in `tests/cluster/test_logs.py`.
