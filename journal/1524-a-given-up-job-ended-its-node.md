# A job that a token gave up ended its node's other tasks

Subject: Restarts, backups and recovery

**Found by** a model's reading, in [901](901-the-limits-of-the-restart-rule-lose-results.md).

**Cause.** A node ran on through a token, with a job that the new store lacked. When it offered the result, it ended its own life, as the shortest way to make the job's readers ask the store again. Its plain tasks died with it.

**Fix.** It drops that one result, and tells the readers to ask again.

**Test.** `test_a_token_after_a_rollback_of_every_voter_spares_the_tasks_beside_a_lost_job`.

A life also ended needlessly if it [founded an interim group and heard of that too late](1461-a-leader-that-outlasted-the-wait.md). Such a founder now asks itself in each round, and not only nodes at random. No test forces that race.
