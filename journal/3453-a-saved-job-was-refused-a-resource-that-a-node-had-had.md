# A saved job was refused a resource that a node had had

Subject: Saved jobs and their store

**Found by** model testers, in two ways. A job's task stored `RefusedError` for good, though the node with its GPU was about to return.

**After a restore.** The restored roster kept the old nodes' slots and memory, but not their resources. It now keeps those too.

**On a node that joined late.** The roster has only each name's latest life, so a node that starts after another has come back without its resource never hears that it had one.
Storing former resources would need a new format. Instead a node notes each name whose earlier lives it has missed, and a task of a job that began before that name's return waits.

**Cost.** On such a node, an older job's task that asks for a resource which never existed waits too. A top-level task already did so after a change of owner.

**Tests.** `test_a_restored_jobs_task_waits_for_the_node_that_had_the_gpu` and `test_a_saved_jobs_child_waits_for_a_resource_whichever_node_launches_it`.
