# A queued copy on a node that keeps its lease

Subject: Adoption and second copies

**Found by** a model, reading the rule for [strays](1030-the-only-copy.md). No run has shown it. A node that hears the voters, but neither a task's owner nor the session, could start a queued attempt beside its paused retry.

**Cause.** Only the lack of a lease made a marked start wait for the session's word.

**Fix.** So does an owner that has not answered for 8 s. The session's order to drop the attempt comes before that word. To refuse the stop would have cost every stop below a dead machine while there is no majority.

**What stays.** The rest of a caught job is not fenced, as it runs with production. Nor is a job that a leader hands on which joined after the stop, and has heard of it from nobody.

**Test.** `its_marked_task_starts_only_on_the_sessions_word`, in crates/sim.
