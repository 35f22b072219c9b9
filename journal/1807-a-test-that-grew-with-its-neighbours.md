# A test that grew with the tests before it

Subject: Checks from outside, and users' trials

**Found by** the whole suite, once: `test_a_job_that_takes_turns_with_itself_goes_on_beside_other_work` timed out. Alone it passed 224 of 224.

**Likely cause.** Another client has 800 MiB of a node's 1 GiB, and a node that is 15/16 full starts no more processes. With all tests collected, the job still ended beside 830 MiB and never beside 850, on 7fa9dcc3 too.
Its workers have the test process's modules, so their size depends on what ran before. The failing run's sizes were not recorded.

**Fix.** The job has a client of its own. The sizes and the timeout are the same.

**Still so.** On such a node a job waits for the other client's task to end, though its own waiting processes are part of what fills it.
