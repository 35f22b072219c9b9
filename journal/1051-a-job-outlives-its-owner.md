# A saved job started again when the node that accepted it died

Subject: Saved jobs and their store

**Problem.** A saved job with 1,000 children of 50 ms ran on other nodes than its owner. An executor gives up all that a lost owner had sent it, so killing the owner near the end ran the whole job again.

| option | verdict |
|---|---|
| Store the executor's name with the job | A second write for every job. Not built. |
| The next owner asks every node | Jobs are dealt to all nodes, so a lost zone would have each ask each. Not built. |
| **The executor asks the voters who owns the job, and offers the attempt** | Built. It costs a read for each job that was running elsewhere. |

The next owner waits 250 ms before it starts the job. An offer that comes later is still taken, and ends the new attempt, so a slow machine costs a false start and not the work.
The attempt changes owner only on the answer, or a `Run` that crossed the offer would take its name. Only a job's owner saves a result, so there is one.

**A result in flight.** An owner can be dead for seconds before anybody knows, and a `Done` sent then is gone. So for an attempt of over 250 ms the executor keeps a copy until the owner says that it is saved.
Keeping copies for a fixed time was dropped on paper: with a short retention, a later job with the same key could be given the earlier one's result.

**The debugger.** Neither side takes part if the debugger has touched its record. Such a job is retried as before, and the session adopts its paused tasks.

**Result.** With the owner killed after 900 children, none ran again, and the job took 1.3 s more (one run, on a busy host). 6,000 seeds each of the plain, storm and deadline kinds broke no rule.

**It still starts again** if the top-level task ran on the owner itself, which placement often chooses; if it reads a ref among its arguments while it has no owner; or if a result that holds refs was sent to a dead owner.
The 250 ms are added to every job that does start again, so two scenes now let a second pass.

**Tests.** `tests/runtime/test_task_survivors.py`.
