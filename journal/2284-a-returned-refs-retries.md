# A returned ref's retries begin again

Subject: Refs and large values

**Found by** a model. A task with `max_retries=1` had its ref returned while pending. Its worker crashed, and then its first owner's node was killed. It ran three times, as attempts 1, 2 and 2.
The finder saw the same of a saved job after a crash and the loss of its owner.

**Cause.** A later owner starts with no retries used, and with the attempt's number as of the return (`inherit_task`). Nobody tells it of later retries. A saved job's next owner counts only the takeovers.

**Open.** No fix was built. Counting from the attempt's number would charge free retries, and would miss this case, whose crash comes after the return.
Each retry would have to be told to the later owners before it starts, or stored for a saved job. That is a new message and a new wait, or a new stored field.

**Test.** `test_a_returned_refs_task_has_only_its_retries` is an expected failure. The saved job has none.
