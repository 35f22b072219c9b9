# A second job from below a retry in the middle

Subject: Adoption and second copies

**Found by** the simulation, and traced by a model: six of the 13 seeds that broke a rule at 7fa9dcc3, such as 1018704. It needs no fault.
A task in the middle of a job raises, and its child has submitted a job with no key. The retry's job is paused, and the first one runs beside it.

**Cause.** An origin lists no first attempts, so the first submitter looked like one of another branch. [609](609-a-top-level-backups-job.md) had left that.

| option | verdict |
|---|---|
| Hold any job whose submitter is as deep | Not built. One retry in a fan-out would hold every branch's job |
| Store the submitter's lineage with the job | Not built. It is exact, but changes the stored format and makes every such job larger |
| **Compare the submitters' places** | Chosen. Every retry [repeats a task's place](870-ids-that-a-retry-can-repeat.md), and the origin has it already |

A retry that launches in another order gives another place, so an equal call counts too.

**What a tester found in it,** a model. The first version counted a submitter's own retry too, so a sibling's equal job was held. Two tasks below the same retries are never copies, so only the retries above them count now.

**Cost.** Another branch's job with the very same call waits for the resume, if a task above either submitter was retried.

**What stays.** A job with other arguments, from a submitter that was launched in another order, is still missed.

**Tests.** `test_a_copy_in_a_second_job_stands_still_below_a_retry_in_the_middle`, and the scene `a_job_from_below_an_earlier_attempt_in_the_middle_waits_and_another_branchs_does_not`.
