# A standby ran a departed client's tasks

Subject: Scheduling, retries and cancelling

**Found by** a model tester, in [the new standbys](3654-a-standby-for-unread-tasks.md). The node that owned some unread tasks was silent as their client shut down. After its eviction, the standby started them again, and they still ran 95 s later.

**Cause.** A departure goes along the trails, and so reached the standby only through the silent node.

**Fix.** The peer above knows each standby, and tells it too. A node that hears of a departure stops standing by for that job.

**Left.** The tester saw the same once after `cancel --user`. The same fix there did not pass its test, as the command waits for the silent node and the rerun begins meanwhile. So that is not built.

**Test.** `test_a_standby_does_not_run_a_departed_clients_task`.
