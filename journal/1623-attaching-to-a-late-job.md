# Attaching to a late job

Subject: Adoption and second copies

**Found by** a model's [check of pauses](1306-a-check-of-pauses-beside-deadlines.md). `tasks` listed a saved job that ran on past its deadline, but `attach` and `pause` said that it had ended.

**Cause.** Its error is stored at the deadline, so the store no longer names its owner. The sweep that follows skipped top-level tasks, as an attach had always come to those through the owner.

**Fix.** The sweep takes the top-level task of a saved job that has its result. `pause` asks every node who owns such a task, and a ref that is late still names its task.

**Test.** `test_a_saved_job_that_runs_past_its_deadline_can_be_attached`.
