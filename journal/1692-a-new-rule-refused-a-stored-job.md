# A new rule refused a stored job

Subject: Code, files and packages

**Found by** a model that tested upgrades.

**How it showed.** A job was unfinished at an upgrade, and its import had an `INSERT`. Its key's result became `StateError`, and nobody could edit the stored code.

**Cause.** The guard on imports' SQL also applied to jobs of releases that had none.

**Fix.** Such a job's account of its client's files has fewer fields. Its imports run their SQL unchecked, as they did before the upgrade. To pass only inserts would still have spent the key of a job with an upsert.

**Tests.** `tests/runtime/test_task_state_tables.py`. The tester's upgrade from the real release passes too.
