# A retry beside an evicted node

Subject: Saved jobs and their store

**Problem.** A node that was evicted in silence may be only frozen, so a retry could run beside the old job's tasks. Owners note what they had there, but an owner may be lost too, and is often that very node.
So [for five minutes it counted for every job](2741-retrying-a-saved-job.md#the-old-jobs-tasks). On spot machines that is always, and people would learn to give `--force`, which also passes the real cases.

Notes of what was lost can be lost themselves. The test has to be positive: somebody who is alive must know that nothing is left.

| option | verdict |
|---|---|
| Count the node only for jobs that ended near its eviction | A guess. A child can outlive its failed parent by any time |
| Each node remembers where it has sent each saved job's tasks | It must do so for the jobs that succeed too, on every launch |
| Ask every node soon after each failure | Sound, but one node must do it for all, or 800 owners ask 800 nodes. A job that fails just before the silence is still refused |
| Store it with the error | The answer is not known until the children have ended, so it needs a second write and a new format |
| **Use the trail that a cancel follows** | Chosen, and the only one built |

**The rule.** The job's owner remembers that it had one attempt, and on which node. That node remembers that the attempt raised and that its trail has not broken (`runtime/src/survey/accounts.rs`).
If both say so and the trail has been cleared, every task of the job has been seen to end, and no lost node counts. Otherwise the old test applies, so forgetting costs only a refusal.
Each keeps 50,000 jobs in memory. The owner's word lapses with the result, as a key's id is then free for another job.

A trail already broke when a node below it was lost or a child was abandoned. In a saved job it now also breaks for other work whose end it would not show: a child that is given up as late, a thread that a task leaves, and a call of an actor.
The first design missed the last two. A break costs up to three messages for each level above it, and makes a cancel of that task go to every node.

**Still refused for five minutes:** those jobs, and one that was cancelled, timed out, had a second attempt of its top-level task, or whose owner or top-level node has gone.

**Test.** `test_a_retry_names_a_silent_node_on_which_the_old_job_may_run` freezes a node on which four jobs had a finished task, a thread, an actor's call and a running child. Only the first is retried.

A model-made trial froze the node of eight raising jobs' grandchildren. Their parents, on two nodes, waited, returned the ref, dropped it or raised. Each retry was refused, and again 4 s later.
