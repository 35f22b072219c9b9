# A storm of forks

Subject: Workers and their processes

**Problem.** The first run of [a process for each task](120-a-process-for-each-task.md) on real machines collapsed. Offered 1,000 short tasks a second for each of 32 machines,
from a cold start, it did 260 to 300, where 0.3.0 did all of them. Even 700 was too much. Each node forked 50 workers a second, at about 14 ms of CPU each, and came to have 240 to 440.

It feeds itself. While the first workers start, jobs queue. Each job that starts makes parents that wait, and each of those needs a process. The forks slow the
children, so more parents wait. On one host, in a closed loop, no backlog can form, so nothing had shown it.

## What was tried

All at 1,000 tasks/s a machine, with four clients and [batches](170-batches-that-form.md), one run each.

| design | commit | result |
|---|---|---|
| A new job may fork only every 40 to 500 ms | 06ceab0 | Still 47 to 55 forks a second, and 310 to 350 workers after 12 s. |
| Up to 8 jobs under way on a busy node | eb6bbca | 250 workers. The backlog was still there after 18 s. |
| Up to 4 | eb6bbca | 130 and 156 workers. The backlog was gone after 9 and 12 s. |
| Up to 3, or 6 with a stricter test of what is busy | eb6bbca | 98 workers. It was gone after 7 s. |

Pacing failed because jobs and their children share one pool. A job took the process that a child had left, and the next child forked. It is the
number of jobs under way that has to be bounded. Two more runs, with limits of 4 and 6, did not recover in 18 s, and one with 2 only slowly. The first two began on cold nodes, and counted
the waiting jobs in the load that steers children. So the numbers above choose the rule, but not its constants.

## Choice

A node whose slots have lately been 70% busy has four jobs under way for each slot, shared evenly among clients. Jobs that have to wait count as at most two for each slot when children are placed.
It must never stop a program, so a job counts only for its first 2 s, each client may always have one, and each slot starts one every 250 ms regardless.
Sessions' jobs, and functions that have never waited, are exempt.

On one host it made no difference that eight pairs could show: 0.74 to 1.07 times the tasks a second per core, with a median of 1.01.

## Sixteen clients

On 128 machines with 16 clients that was not enough: 400 workers a node, and no recovery in 20 s. A process serves one client, and a node keeps as many as each client has
ever needed at once. A route's eight legs went to one node in one run, and so cost eight forks. Now at most two parents that are placed together go to one node.

At 900 tasks/s on 32 machines with 16 clients, that gave 113 workers and a backlog that was gone after 8 s, against 168 workers and 11 s. The clusters were not on the same machines.

**What is left.** A client that starts at full load still pays for seconds, and memory grows with the number of busy clients on a node. Forking from a worker that has
already imported the client's code would go to the root of it. That was not built.
