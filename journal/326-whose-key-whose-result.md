# Two users with one key, and an engineer with another's id

Subject: Operating and security

**Found by** models, testing 0.4.0 from outside. Two engineers chose the key "order-17", and the second got the first's salary list. And `hopstep jobs` lists every id, while any id gave its result. The manual admitted both,
beside its promise that an engineer never sees another's values.

**Cause.** A job's id was the hash of its key alone, and the store forgot a job's user when it saved the result.

| option for keys | verdict |
|---|---|
| Refuse a key that is another user's | Safe, but two people who run one script would block each other for a day. |
| Try the shared id, and the user's own if that is taken | When the first job expires, the second user's key would name a new job while their old one is still kept. |
| **The user's own id, unless an earlier release stored the shared one** | Chosen. |

The user's id is the shared one XORed with a hash of the user's name. So the store can work out the shared id from what a job already carries, and no stored type changes. It then answers `Shared`, and `submit` gives the old job.

**Results.** The store records each result's user. The job's owner, or the node that asked the store, checks a client's role before it sends anything, printing included. A node keeps one answer for all its tasks, so an engineer's task
asks its node before `result()` returns. For that a call says whether its client is an engineer, in a spare bit of a stored byte. Giving every task only its user's own rights, as `cancel` does, would have broken pipelines of the oncall role.

**What cannot be mended.** Formats 1 and 2 did not record a finished job's user, so those results are for whoever has the id or key until they expire. The log's tail often still has the user, but replicas keep different tails, and would disagree.
Format 1 also took a job that a task submitted for the user "node". The first version of this fix believed that, and so locked the job's engineer out.
As replicas must agree, old entries replay under their old rules, and the new rules came with a new kind of entry.

**Cost.** Services that shared a key under different users' credentials now each get a job. They need one user.

**Tests.** The first two in `tests/control/test_keys.py`. `tests/stored` submits each release's keys again, finished and unfinished.

**The first mask was the keys' own hash,** as a model found by testing. A key equal to its user's name cancelled out, so all such users shared one job, and ada's key "bob" was bob's key "ada". The mask is now a hash of its own.
That changes the ids of keyed jobs, which no release has stored in this form. The test is `test_keys_that_are_users_names_are_each_users_own`.
