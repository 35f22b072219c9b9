# Memory that was counted as freed, or as the job's own

Subject: Memory

**Found by** a model, testing 0.4.0 from outside.

*Twenty tasks each left a thread with 100 MiB,* and their processes held 2.2 GB under a limit of 256 MiB. A process that was ending counted as freed, though it may wait a minute for its threads. When no memory is left, those that have been
ending for a second are now killed, oldest first, and the log says so. Their threads' work is cut short, as it would be after that minute.

*A recursion 20 deep was refused for good* while another client's one task had 95% of the memory. "Alone" meant 90% of the processes. A job is no longer alone while running tasks of other jobs have most of the bytes, so it goes on beside them. The first version asked what was running at the moment of refusal, and so refused the job just after the other task had ended, by a measure from before. Each measure now records whose the bytes were.
Waiting tasks of others do not count, as they might be waiting for this very job.

**Tests.** The two with `memory` and no `disk` in their names, in `tests/runtime/test_task_leftovers.py`.
