# A long time slice did not help

Subject: Scheduling, retries and cancelling

**Problem.** Beside a batch that computes on every core, a light client's job p99 is 9 to 11 ms, against 2 alone. The aim is about 9. Its tasks get a slot at once, so what is left is the kernel's:
a job wakes a node or a worker about eight times, and each may wait for the batch's time slice of up to 3 ms.

Nice would help, but cannot be undone without privilege, and would take the batch's share from it beside another heavy client. Since 6.12, Linux lets any thread choose its slice, and preempts it for a thread with a shorter one.
So 47cbe87 gave a slice of 6 ms to a worker after a long task, and to imports.

One run of 200 jobs each, on a quiet host with Linux at 250 ticks a second, as 4 nodes of 4 slots:

| beside | long slice | job p50, ms | job p99 |
|---|---|---|---|
| tasks of 50 ms | no | 3.1 | 9.3 |
| | yes | 4.1 | 11.3 |
| tasks of 0.2 ms | no | 5.0 | 10.4 |
| | yes, for any worker that is mostly busy | 6.0 | 12.4 |

It was worse both times, and f7c3e92 took it out. My guess is that a thread which has just had more than its share may not preempt at all, and then waits out the longer slice. That was not traced.
A short slice for nodes and light workers was not tried here. [Beside sessions](112-when-sessions-leave.md) it had shown no gain.
