# A saved job was acknowledged by a cluster that nobody had asked for

Subject: Saved jobs and their store

**Found by** a model, testing the client from outside. After `init(address)`, a `submit` from a forked pool, or from an exit handler that ran after hopstep's, returned a job id. The job never ran.
After `with init(address):`, `job.result()` said that a running job had never been submitted.

**Cause.** A call with no connection connects by itself, and it had forgotten the address. So it started an embedded cluster in silence. A pool's process runs no exit handler, and at exit ours had already run, so nothing waited for that cluster's jobs.

**Fix.**

- A call that connects by itself repeats the last `init`, with its `runtime_env`, which may be all that keeps a task from production. `shutdown()` forgets an `init` that named no cluster, so tests that each start their own stay apart.
- Where that still gives an embedded cluster that nothing would wait for, `submit` raises: in a pool's process, in a task's child, and at exit. Plain tasks work there as before.
- A `multiprocessing` child that calls `init` itself waits for its saved jobs as it ends.

| option | verdict |
|---|---|
| Raise for any call after a `shutdown` | The manual says that a call connects by itself. |
| A forked child joins its parent's embedded cluster | That ends with the parent, which a daemon outlives. |
| Only wait at the child's end | `with Pool()` kills its processes. |

**Not changed.** `init(num_cpus=1)` still joins the cluster that `$HOPSTEP_CLUSTER` names, as the manual says. That is how one script runs on a laptop and on a cluster.

**Tests.** `test_a_call_that_connects_again_goes_to_the_cluster_that_was_named` and the two after it.
