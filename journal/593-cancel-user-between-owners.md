# `cancel --user` missed jobs that were between owners

Subject: Scheduling, retries and cancelling

**Found by** a model, testing from outside. Just after a node was stopped, the command said that the user had no running job, and that node's ten saved jobs ran to their results.

**Cause.** It asks owners, and a leaver's jobs have none until the store's next sweep.

**The first fix** had a node cancel any job that it inherited within 5 s of the order. The command still said "no running job", and a later takeover was missed. It is removed.

**Fix.** First every node sends the store a request that makes it deal out such jobs, and answers once it has fetched its own. If a node fails to answer that or the order, the round is repeated, up to twice. The first round waits only a second for
the voters, as plain jobs must be cancelled without them. If no round was whole, the command says that saved jobs may run on, and fails.

Having the leader list a user's jobs would mean reading every unfinished job's arguments, as no index has the user.

**Cost.** An entry in the log from each node, for each such command.

**Test.** `test_cancel_user_reaches_the_jobs_of_a_node_that_has_just_gone` in `tests/control/test_keys.py`.

**It could count too few.** If the first round was not whole, the bar that it left on the jobs' client ended them as they were taken over, before the next round asked. With the owner and two of three voters frozen,
the command ended ten jobs and said "Cancelled the remaining tasks". A node now remembers for 30 s the jobs that it took over under a bar, and names them in its next answer. The command counts each job once.
Sparing those jobs until the next round was not built: they would run meanwhile, and for good if the command died. The test is `test_cancel_user_counts_the_jobs_of_a_node_that_is_evicted_late`.
