# An ended task submitted a job later

Subject: Scheduling, retries and cancelling

**Found by** a model that read the code and then staged it. A task was cancelled while its `submit` waited for an argument. When that came, 7 s after the task's process had gone, the job was saved, ran and took the key.

**Cause.** Only a client's waiting `submit`s were ever withdrawn. A task's was refused only if an argument had been cancelled with it.

**Fix.** A `submit` now ends wherever a `get` does: when its caller stops waiting, its attempt is given up, or its process exits. That covers timeouts and crashes too.
One that has all its arguments is on its way to the voters, and may still be saved.

**The first version had a bug,** which 3 of 6,000 simulated seeds showed as a leak. If the argument's task was paused, the debugger went on counting the withdrawn `submit` as a wait for that pause. The agent is now told, for a client's too.

**Test.** `test_a_task_submits_nothing_after_its_end`.
