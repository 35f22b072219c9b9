# A saved job could be called unknown

Subject: Scheduling, retries and cancelling

**Found by** a model that read the code. No real run has shown it.

**Cause.** A node gave the control group's first answer about a job to all who were asking. One who asked after the job had been saved through another node could so get an earlier question's "unknown".

**Fix.** Each asker has a question of its own under way, so each "unknown" goes to the oldest alone.

**Test.** The scene `a_job_is_not_called_unknown_on_the_answer_to_an_earlier_question`.
