# A wait for the session is a pause

Subject: Attach, catch and a session's life

**Problem.** In [a model-made trial](2940-an-outside-trial-under-faults.md), three jobs with a limit of 2 s took 16 to 18 s. The node that [counted their pause](2760-a-limit-on-pausing-production.md) was lost,
and each retry asked a frozen session, which had to expire first.

| option | verdict |
|---|---|
| A job with a limit does not ask before a retry | A retry would run beside a paused child, with the debugger awake |
| The owner counts only its own wait | The caller waits for up to twice the limit, and a client does not know `--max-hold` |
| Tell every node the count | Two messages to each of 800 nodes for every step |
| Pass the count up from owner to owner | Its end can find the task gone, and the ancestors would count for ever |
| **The paused task's node tells its ancestors and the job's client** | Chosen, and the only one built |

**The rule.** They are told the limit and the count as a pause begins and ends. One that has to ask the session goes on counting (`agent/src/attach/waits.rs`), and detaches the job when the time is up.
It first looks after 250 ms, so a session that is awake costs nothing. A node that was told nothing, such as a saved job's next owner, counts from zero by the catch's `hold` or its own cap.

The trial's note said that a client cannot detach, as it has no lease. That was wrong: the lease is for moving paused threads, and each node passes its own fence. So nodes now believe a client about its own job.

**What it costs.** A session's word let a node with no lease move a thread, because the session held the retry back. That now has an end. So the word does not count on a node where a paused job may have run out of time since the lease lapsed, or where a detach waits.
This holds for all of the session's stops on that node. It was found by reading, and no test cuts that link.

**Left.** After an eviction the retry still waits 2 s for the session's last word. A client knows `--max-hold` only for a job that has paused. If only the owner's node has a cap, the paused node does not know when the word ends.
