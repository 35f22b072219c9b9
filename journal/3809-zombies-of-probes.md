# A node that was the first process kept probes' zombies

Subject: Operating and security

**Found by** a model tester. In a container with no init, each health check that left a process behind left a zombie.

**Fix.** As process 1, the node looks for a dead child each second, and reaps all once the same one has been there twice. It waits for its own children sooner than that.

Forking a small init was rejected: signals that reach both processes would count twice, and a second `SIGTERM` ends a drain.

**Test.** `test_a_node_that_is_the_first_process_reaps_what_a_probe_leaves`.
