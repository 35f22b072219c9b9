# `follow` in a caught saved job gives up before its submitter asks

Subject: The marker, steps and `follow`

**Found** by a tester's load with a checker (model-made), on 0.4.0.

**How it showed.** `follow` raised `TaskFinished` at once, and the task that had submitted the job read its result 2 s later.

**Cause.** No count says that a job's last handle has gone, so the step waited only while the session had marked tasks. A caught job's submitter is not marked.

**Fix.** The job's origin names the submitting attempt. The session asks that node too, and waits while the attempt runs. A task to which the submitter has passed the job's id is still not waited for.

**Test.** `test_follow_waits_for_the_submitter_of_a_caught_job`, which fails on 0.4.0.
