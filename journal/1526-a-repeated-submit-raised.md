# A repeated submit raised, though its key had a job

Subject: Restarts, backups and recovery

**Found by** a model that tested [1431](1431-a-failed-argument-spent-a-key.md), which had caused it.

**Cause.** `submit` raised a crashed argument's error without asking the store.

**Fix.** With a key, it first asks whether the job exists, also under the id that earlier releases gave that key. It waits for the voters meanwhile, as any `submit` does.
The question takes its turn among the node's other askers for that job, or its "unknown" could be given to a later reader.

**Test.** `test_a_key_gives_its_job_though_a_new_argument_has_crashed`.
