# Fifty machines, not eight hundred

Subject: Scale

The plan was 16 real machines, then 64, then 800. Four requests for 7 to 18 machines were refused in 45 minutes. The fifth was
granted, and grew to 50 of the 64 asked for, with a quarter of an hour left. The script had been rehearsed on 80 loopback nodes,
and every phase ran at the first try. Nothing could be fixed and run again, so these were first runs, misses included. The 800 came [later](104-eight-hundred-machines.md).

## What I expected, and what happened

| guess | finding |
|---|---|
| Busy one-core voters would evict live nodes. | None was evicted: not with machines 93% busy, nor with 800 nodes at a load average of 380 on 20 cores. |
| Cold links would be what slows a step. | On 50 machines `into` had a median of 37 to 49 ms with 60 sessions. With 4, which soon have a worker on most nodes, it had 20, and `next` 10. |
| A cold step is the import of the user's code. | That is 2 ms of a debug worker's 14. A profile was flat: page faults 19%, the fork 6%. |
| A lost machine would slow the other jobs. | Not on 50 machines (145 ms before, 150 after). On 8 nodes it doubled their p99, mostly just after the eviction. |

The difference between `into` and `next` holds the new worker, the subscription, and more round trips of 2 ms. Their shares were not
measured there. A spare debug worker, forked ahead of need, is what I would try first. It was [built later](98-a-worker-before-the-step.md).

Sixty sessions raised the machines' load from 21% to 28%, and job p99 by 22% and 36%. On one core a debug worker competes with
production as an equal. A lower priority would help production and hurt the steps; it was not tried.

## A power cut without machines

Killing processes keeps their unsynced writes, so it proves nothing about syncing. While no machines could be had,
`benchmarks/power_cut.py` gave each node an ext4 image of its own, froze the nodes and went on from copies of the images. Each round also
writes a file without syncing it, and requires it to be lost. The real power cut later agreed with it.

## Measuring

One run at 1,000 nodes offered 20 tasks a second to each on a crowded host, and timed out. The rates were halved, and all sizes were
run again. A repeat at 1,000 nodes also ran out of time, so that column has one run.
