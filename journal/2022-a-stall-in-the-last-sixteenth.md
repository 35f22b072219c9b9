# A small job stalled on a nearly full node (open)

Subject: Memory

**Found by** the whole suite ([1807](1807-a-test-that-grew-with-its-neighbours.md)), and staged by a model. On a node of 1 GiB, a job of five tasks ended beside another client's 910 MiB.
Beside 930 it had four tasks blocked and one queued after 12 s, with 56 MiB free.

**Cause.** A crowded node defers a task whose like is waiting, and starts it if the job stalls. From 15/16 it did not.

**What failed.** It did so there too, for a job under way whose client has under 16 waiting processes, while twice the largest of those is free.
Dropping the limit was rejected by reading: a large batch would gain a process each second, until the other client's task was ended.

Another model then had 24 tasks wait for one slow ref. Seventeen got a process, where three had before. They woke together, and another client's task was ended for memory. That is worse than a wait, so the fix is undone.

**Open,** with `test_a_small_job_goes_on_in_the_last_sixteenth_of_a_node`.
