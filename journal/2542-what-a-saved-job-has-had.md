# A saved job keeps its retries, and waits for its resources

Subject: Refs and large values

This entry is model-made.

## Retries

The store counted a job's owners and not its retries. So the next owner gave the top-level task all of `max_retries` again, and could repeat an `attempt` number ([2493](2493-a-tasks-budget-goes-with-it.md)).

| option | outcome |
|---|---|
| Each owner's numbers begin at a multiple of 1,000 | No write, but `attempt` would no longer count, and the retries would still begin again. Not built |
| Lower `max_retries` for the next owner, as its deadline is | At 0 that option also forbids the free retries of a task that was not to blame. Not built |
| **Store each retry before it starts** | Built. It reuses the wait of a returned ref's retry for its later owners. A job with no retry writes nothing more |

The store has a row for each unfinished job that has been retried, and the log a new request, both of format 9. A retry costs one write through Raft. With no majority it waits, as its start already did for a lease.

**Left.** A backup attempt and a debugged task's retry are stored but do not wait, as the silent node may be the leader, and a step must not need the voters. If the owner is lost within that write, one number can repeat.

## Resources

A saved job waited with no limit for a node that had had the slots or the memory, but not for a GPU or a resource. After five minutes, or when its pinned node returned without one, the refusal was stored for good.
Each node now remembers what every life has declared, and the same rule applies: a job waits for what a node has had since the job was submitted, or for a node that is lost and not retired.

The store keeps a name's former size, but not its former resources. So a node that starts after the name has returned without them does not know. A top-level task that has changed owner waits anyway, and a child that such a node owns is still refused.

**Tests.** `test_a_saved_jobs_attempts_and_retries_outlast_its_owner`, and the scene `a_saved_job_waits_for_a_resource_that_a_node_has_had_for_it`.
