# One large job stopped all saving

Subject: Saved jobs and their store

**Found by** a model, testing 0.4.0 from outside. A job with 850 MB of arguments and a 230 MB function was within both limits, and made an entry that no follower would take. Twelve jobs that each captured 100 MB made such a batch.

**Cause.** Code was counted neither in a job's size nor in a batch's.

**Fix.** Both count it. So the limit of 896 MiB now includes a job's code, and no batch can reach the limit on a message.

**Test.** `test_a_jobs_code_counts_towards_its_limit` in `tests/control/test_keys.py`.
