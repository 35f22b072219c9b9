# A copy that the session has not marked

Subject: Adoption and second copies

**Found by** the simulation, and traced by a model. In two storms, two sessions each had a part of a job. In a third, a slow link held back the order that ends a crashed attempt's work, so the sweep passed that work over.

**Cause.** A node compared an attempt only with the stops of the session that had marked it.

**Fix.** It compares every attempt with each session's stops, if that session may see the job. Such an attempt cannot ask whether it is another call, so it stands still until the resume.
A task's path gains one test of an empty list. To refuse stops in a shared job would have dropped them until the next attach, even after the other session had left.

**What stays.** A node with none of the session's work and no catch has not heard of the stop.

**Test.** The scene `an_earlier_attempt_of_the_paused_task_waits_whoever_has_marked_it`.
