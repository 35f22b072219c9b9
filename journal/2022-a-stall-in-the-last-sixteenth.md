# A small job stalled on a nearly full node

**Found by** the whole suite ([1807](1807-a-test-that-grew-with-its-neighbours.md)), and staged by a model. On a node of 1 GiB, a job of five tasks ended beside another client's 910 MiB.
Beside 930 it had four tasks blocked and one queued after 12 s, with 56 MiB free.

**Cause.** A crowded node defers a task whose like is waiting, and starts it if the job stalls. From 15/16 it did not.

**Fix.** It does so there too, for a job under way whose client has under 16 waiting processes, while twice the largest of those is free.
Dropping the limit was rejected by reading: a large batch would gain a process each second, until the other client's task was ended.

**Left.** With less room, more waiting tasks or a `memory=`, the job still waits for memory to come free. A task that grows after such a start can have another ended, as any can.

**Test.** `test_a_small_job_goes_on_in_the_last_sixteenth_of_a_node`. It has a node of 2 GiB, for a wider margin. Only the sizes above were run on the old code.
