# A retry is a new job, whose id follows from the old one's

Subject: Saved jobs and their store

**The problem.** In a model's trial of 0.6.0, bookings in one currency failed after the front had answered 200. With the bug fixed, the same key still gave the old `KeyError`,
even after a cancel. The store had dropped each job's code and arguments as it ended.

Only the chosen designs were built. The others were ruled out by the cases below, and have no numbers.

## What the new job is

| option | verdict |
|---|---|
| Clear the result, and run the job again under its id | A reader may have the old result, and clients keep one for polls. The promise of one result for each job would go |
| A random id, and a row from the old job to the new | Two retries at once need a compare-and-set, and a request that is sent again must find its own earlier try |
| **An id that is a hash of the old one** | Chosen. Everybody asks for the same job, so the rule that saves a job once covers two retries, a lost answer and a change of leader |

A key's first id is a hash of the key, so no table mapped keys. Following the hashes from the first job fails once that has expired. So a table holds the latest job of each key that was retried,
and its row goes when that job expires. A retry is saved after the old job has ended, so it always expires later.

## Who makes the call

The first plan was one small command, on which each replica copies the body. But the leader admits a batch by its size before it reads the store, so that would have passed the store's limit and the check for disk room.
It would also have been a second way in beside `if_failed="retry"`, which brings a call of its own. So the gateway reads the call and saves it as any job, with the old id beside it.
That costs one more trip of the arguments. The replicas check that the old job has failed and is the same user's.

The retry stays its first client's. Giving it to the retrier was written first, and taken out: that id is the default namespace of a job's actors.

## Answers that are older than their questions

A gateway matches the store's answers to askers by the job's id, so a `submit` can take the answer to an earlier read. That was harmless while a key named one job.
Now a frozen gateway could give the old job long after a retry was confirmed elsewhere. A field in the answer would not help, as the whole answer is stale.
So a keyed `submit` that did not make its job asks once more, under an id of its own. A new job costs no more than before, and a repeated `submit` costs one more read.

`if_failed="retry"` looks before it sends. The other order takes one trip fewer, but a job that fails at once would be retried by the very call that made it.

## Keeping the code

Every check for a sweep reads the whole table of code in use. Jobs with closures each have code of their own, so a day of failures would have made that table long.
Failed jobs count their code in another table, which is only ever read by key.

Replicas may have applied an old entry under different releases. So only format 9's entries keep a call, or two replicas could differ on whether a job can be retried.

## The old job's tasks

A task that raises does not wait for its children, and a cancelled one may be slow to end. The retrier asks every node until none has a task or a thread of the old job, and then applies a cancel's test for nodes that were evicted in silence.

That test is coarse. For five minutes such a node counts for any job, and after that for ever if it had one of the job's tasks. A machine that never comes back would so have barred its jobs for good, which is why there is `--force`.
