# A machine that is alive but slow

Subject: Scheduling, retries and cancelling

**Found by** a model, testing 0.5.0 from outside. One node of eight had its workers stopped for 90 ms of every 100. Under light load, 10 to 15% of jobs then took five times the healthy p99.
Its queue was empty, and [the round trip](172-the-slowest-machine.md) goes only through its own loop, which was sound.

## What to measure

Only the last was built.

| signal | verdict |
|---|---|
| Each function's time there, against other nodes | It sees every kind of slowness. But a node that is given the long calls looks sick, and recovery has to be probed with users' jobs, by each owner. |
| The time from an offer to its start | Free, and blind to the task. But a node that gets no work cannot show that it is well again. |
| The CPU time of a fixed loop | It would see a low clock speed. But an idle core clocks down by up to five times, so a node that was avoided could stay so. |
| **How long a worker's control thread takes to answer** | Chosen. It needs no task, and no task's length is in it. |

A node asks one worker, in turn, every 100 to 200 ms, and about once a second while no task ends. The gap is drawn, since a fixed one would fall into step with a throttle.
The time counts from when the question was due, or a node that is stopped together with its workers would ask and be answered within one waking.

The *lag* rises with the median of nine answers, and falls only to the second highest. With the median alone, I worked out that a node with this throttle would look sound 5% of the time.

Each owner compares the lags in its reports, as nodes that run only a client's leaves never hear from each other. A node is slow at four times the median, plus 10 ms. So a host that starves all its nodes has no slow one.
It then counts as ten times as loaded, and as nine tasks deep when idle. It is not shut out, because a tenth of a machine is still worth having at saturation.

## Figures

One run each, of a development build on four cores of a very busy host, at 100 jobs a second.

| what is throttled | job p50, p90 and p99 in ms, healthy | from 5 s into the throttle | jobs over five times the healthy p99 |
|---|---|---|---|
| the workers | 15, 21, 28 | 29, 57, 92 | none |
| the whole node | 15, 27, 55 | 21, 46, 84 | none |

The throttled phase is still slower. The script's own signalling shares the cores, and I did not separate that from the rest.

For false alarms, four nodes ran light work beside ten test processes on the same four cores. In 45 looks over 150 s none was slow, and the longest lag was 4 ms.

## Limits

A low clock speed and a slow disk are not seen. Nor is a throttle whose stops are under about 30 ms. A slow node loses its workers after an idle minute, and with them its lag, so it gets work again for a second or two.
