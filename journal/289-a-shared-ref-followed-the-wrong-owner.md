# A ref that several jobs shared was lost with one of them

Subject: Refs and large values

**Found by** a model, testing from outside, in two forms. Draining an idle node failed a task on another. And a client's exit ended its saved job's task, and stored the error, if the client had also given the ref to a plain task.

**Cause.** A node has one record for a ref, with the owner that the first loan named. It kept one other name, the last that it had heard, which may have freed the ref long ago.
It ignored that name if the lost owner was a client, as a node that stands in for the client has no value either. A saved job's owner does.

**Fix.** Each attempt keeps the loans that it came with. When an owner is lost, the node turns to one that a live attempt names. After a client's loss, that client's own jobs do not count.

| option | verdict |
|---|---|
| Turn to the attempt's own owner | It may be a borrower too, and two nodes could turn to each other and wait for ever. The owner that the least deep attempt names is always further up. |
| Fetch the value as soon as a second owner is named | It moves large values that may never be read, and the race stays. |
| Give a saved job's refs new ids | The ids are inside the user's pickles. |

A node also turns as soon as the owner begins to drain. A drain now waits for its borrowers, so without that an idle node stayed for as long as the other job ran.

**Tests.** `tests/runtime/test_task_shared_refs.py`.
