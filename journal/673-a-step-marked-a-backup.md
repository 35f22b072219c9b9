# A step marked a backup

Subject: The marker, steps and `follow`

**Found by** the simulation (seed 1500144811), as a broken invariant, and traced by a model.

**Cause.** A task's node fell silent, and its backup found no node to go to. An `into` then marked the task as one that had yet to start. So the backup could have stopped while the original ran on.

**Fix.** A step withdraws a backup that has not been sent, as an attach does, and goes to the original.

**Test.** The scene `a_step_withdraws_a_backup_that_has_not_been_sent`.
