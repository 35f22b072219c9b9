# The first second of sixty sessions

Subject: Speed and its measurement

## The problem

With shared workers ([24](24-sessions-share-workers.md)), job p99 was near its undebugged value in every second but the first, where it
was two to five times that. One such second is the p99 of a whole run. About a hundred workers are forked in it, so I blamed their CPU.

## Scheduling did not help

Each variant set the threads of a debug worker, from its first message on, with `sched_setattr`. None was committed. The runs are of 10 s
at 70% load, on 16 cores of a quiet machine, three of each. Times are in ms.

| debug workers | job p99 in the first second | `into` p50 | `into` p99 |
|---|---|---|---|
| none (`--undebugged`) | 23, 25, 24 | | |
| as they are | 65, 114, 56 | 7.3, 5.6, 6.3 | 46, 24, 32 |
| a slice of 0.2 ms | 58, 86, 95 | 7.1, 5.7, 7.0 | 34, 40, 29 |
| a slice of 20 ms | 97, 105, 80 | 7.4, 6.0, 6.7 | 29, 28, 25 |
| `SCHED_IDLE` | 75, 62, 61 | 8.0, 7.1, 8.1 | 50, 37, 40 |

On a busier host, short slices for the session's thread and the node did not move a step's median either (7.3 against 7.5 ms). Nor did
switching off the node's 500 µs doze (9.0 and 8.0 ms, against 9.2 and 6.5). A step is some thirty wake-ups in a row, and none stands out.

## The cause

The last row was the clue. Workers that run only on idle cores cannot delay production by 40 ms, so the node itself had to be stalling.
Each worker and each session gives it a file descriptor. Linux doubles a process's table of them when it is full, and if the process has
threads, waits for an RCU grace period before it goes on. Five lines of Python with one sleeping thread showed `dup` taking 21, 32 and
36 ms at descriptors 256, 512 and 1,024. A node's table starts at 64.

A node now duplicates one descriptor to number 16,383 before it serves (3b69637), for 128 KiB of kernel memory. The first second's p99
was then 27 and 17 ms on 12 cores, beside 12 undebugged. It had been 82 to 111 there, on a busier host. New links between nodes
went through the same stall.

A profile cannot show this, as the thread is asleep.
