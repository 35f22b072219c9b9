# Why light clients kept forking

Subject: Scale

**Problem.** With 25 clients for each node, and a job of four tasks from each every 10 s, there was still a fork for every second job after 20 s. A client had 5.2 processes on two nodes, where a job needs three on one.

I expected idle workers to be ending, or a fork to be too dear. Neither was so. No worker was idle for its minute. A fork takes 2 to 2.6 ms in the server and 6 to 7 ms in the worker, of which three fifths are the kernel's, so a cold job of three levels takes about 30 ms.

**Cause.** [A client returned to its last node](1072-many-light-clients.md) only after a lull of a second. With random arrivals one job in ten comes sooner, so it went to another node and forked three times there. That is 0.3 forks a job.
Another 0.15 are clients' first jobs, which one in eight has yet to send after 20 s.

**Change.** A lull earns credit, so that two more tasks may follow sooner. A client that sends more than one a second spreads as before.

The node also read several files in `/proc` for each worker at every look at its memory, [which took 4% of a machine](1220-five-hundred-machines.md). A process that has no child and has used no CPU since the last look cannot have grown, so it now costs two system calls. That was not timed apart.

## Measured

Four nodes of one slot and all the clients on four cores of a busy host, with development builds. One run each, from the twentieth second.

| build, clients | forks for each job | a client's processes; nodes | job p50; p99, ms |
|---|---|---|---|
| before, 100, beside a compiler | 0.52 | 5.2; 2 | 13; 105 |
| after, 100 | 0.20 | 3.7; 1 | 8; 46 |
| after, 200 | 0.23 | 3.4; 1 | 8; 51 |

The last row has as many clients for each node as 600 have on twelve. 600 were not run, as four cores cannot start them in time.

**Not built.** A standby in the plain fork server would take 7 ms off a cold job, for one more process. Keeping idle workers for longer would gain only for clients that rest for over a minute.

**Test.** `crates/sim/src/scenes/light_clients.rs`.
