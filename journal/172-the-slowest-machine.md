# The slowest machine

Subject: Scheduling, retries and cancelling

With 17 tasks in a job, one slow machine in twenty touches many jobs. Queue lengths do not show it: a far machine's queue is empty.

## Why p99 doubled in every other second

It is the test network. With no hopstep running, every machine sent 524 packets in one burst, every 2 s and at the same moment. On a one-core machine that took
about 75 ms from a spinning loop, and on those with four cores 2 to 5 ms. Whatever job is under way then waits. So the seconds with a burst have a p99 of 120 to 170 ms, and those between
60 to 100. A run's p99 cannot go far under the length of the burst.

My first run exaggerated it, as the script that read each machine's CPU took a similar bite.

## Why one machine is the busiest

Two causes showed. Over 2 s, that spinning loop lost from 76 to 191 ms, depending on the machine, so machines differ by more than twice in what they lose to the network and the host.
And once batches had made the rest cheap, the busiest machine of 32 was usually a client's gateway: 65 to 79% busy, beside a median of 50%. It relays each job both ways, one
packet at a time. Why two starts of one cluster differed was not tested, as this one was started once.

## Placing by lag

Each report of load now carries its sender's clock, and echoes the receiver's. That gives a round trip through both nodes' loops, with no packet of its own. The time from a task's
sending to its result was the other candidate, but it mostly measures the task.

A round trip of over twice the usual, plus 4 ms, counts as a queue: the excess times the rate at which nodes are getting tasks. So 50 ms is 50 tasks of
1 ms, and nothing beside tasks of a second. It halves every 2 s without news. No task is bounced to such a node.

Job p99 in ms, at 700 short tasks/s on each of 32 machines, of which two are harmed. Each figure is 6 s of one run that switched back and forth (eb6bbca).

| | lag ignored | lag counted |
|---|---|---|
| healthy | 107, 105 | 93, 91 |
| **50 ms of delay** | 148, 159 | 104, 89, 104 |
| healthy, a second cluster | 109, 97 | 94, 86 |
| **50 ms of delay** | 142, 155 | 107, 101, 114 |
| healthy, a third | 84, 70 | 79, 84 |
| **a CPU hog** | 78, 95 | 79, 82, 90 |
| healthy, a fourth | 118, 98 | 115, 95 |
| **a CPU hog** | 122, 140 | 122, 102, 142 |

By the means, delay cost 45 and 44% before, and costs 8 and 19% now. A hog cost 12 and 21%, and costs 3 and 16%, a change that is within the noise: a hog makes a queue, which placement saw already.
So the aim of 20% is met on average, but not in every 6 s. The bursts raise the healthy p99, which makes it easier.

A slow gateway is not avoided, and work that is already queued on a slow node is taken back only by bouncing.
