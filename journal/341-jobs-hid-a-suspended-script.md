# `jobs` hid a suspended script's jobs

Subject: Operating and security

**Found by** a model, testing from outside. Three tasks ran on after Ctrl-Z, and `hopstep jobs` said that no job was running.

**Cause.** Only owners listed jobs, and a silent one was passed over.

**Fix.** A node also lists the top-level tasks that it runs. Failing the listing would have let one closed laptop blind everybody. Calls that the silent script has yet to send, or that are queued, are still missing.

**Test.** The last in `tests/runtime/test_task_leftovers.py`.
