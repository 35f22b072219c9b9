# A minute's outage ended a client's refs

Subject: Refs and large values

**Found by** a model, testing 0.4.0 from outside. After 62 s with no node in reach, `get` of a value in the client's own memory raised `ConnectionError`, and still did
once the nodes were back. Only `shutdown()` and `init()` helped, and they end every ref.

**Cause.** The client's driver knew one way to stop a wait: close the mailbox and drop the runtime, with its objects.

**Fix.** The driver keeps the requests that have had no reply. Past the limit it fails those at the end of each turn, so whatever the client can answer itself is
still answered. The runtime stays, the search for a gateway goes on, and the first answer ends all of this. A revoked credential is still final.

| option | verdict |
|---|---|
| Never give up | A script whose cluster is gone would hang. |
| Fail every asker that Python has registered | One may be for a local value, and not yet have reached the runtime. Only the driver knows. |
| Queue new launches during the outage | They would start long after their caller had seen an error. They are refused, as in 0.4.0, through the flag that launches already read for overload. |
| End the unfinished tasks at 60 s | Their refs would be lost while the client holds them. They run on, as after a `GetTimeoutError`. |

**Cost.** An insert and a removal in a set for each request. Not measured alone.

**Test.** `test_a_long_outage_fails_only_the_waits_that_need_the_cluster` in `tests/runtime/test_task_outages.py`.
