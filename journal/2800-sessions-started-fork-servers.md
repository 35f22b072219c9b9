# Sessions started a fork server on every node

Subject: Scale

**Problem.** In the Kestrel run's first second, when 60 sessions begin, job p99 was 149 to 377 ms against 0.6.0's 69 to 98. The slowest breakpoints were three to five times as late ([2704](2704-kestrel-after-cells.md)).

## The cause

[A trace](2801-five-crossings-for-into.md) of the slowest breakpoint showed two workers that were forked 0.5 and 1 s after their nodes asked. They had waited for a fork server to start and import the pricing module, which takes a worker about 5 ms.
So I counted the servers that nodes start once the sessions have begun. With no sessions there were 0 or 1 on 16 nodes, and with them 13 to 23.

A worker told its node of imports only once they had taken 5 ms of real time. On a quiet host the pricing module came in just under that, so production ran with no server for it.
Then sessions made the cores busier, some worker's import took over 5 ms, and its node started a Python, for 140 ms of CPU. Every new worker on the node waited for that, production's too.
Why 0.6.0 escaped was not measured. Its import may have been just over the limit, as it is on a slower host, where four nodes never showed the fault.

[Lessons ahead of a step](2644-libraries-ahead-of-a-step.md) added to it. They passed any library on to eight nodes, however quick its import. A node that had the libraries still started a second server if the lesson listed one module more.

## Changes

| change | why |
|---|---|
| 1. A lesson goes ahead of a step only if its imports took 50 ms of CPU. It starts no server where one has its libraries | A server's start takes longer than the import that it saves |
| 2. A debug worker's imports start a server only from the same 50 ms | Production must not wait for a session's few workers to save 5 ms each |
| 3. A wait for a core does not count as time in an import | Load must not decide when a server starts |
| 4. A plain server's worker tells of its libraries from 2 ms, when its import ends | The server then comes with a client's first jobs, and has the whole list. It used to get the modules of the first 5 ms |

These are runs of 6 s of the Kestrel run, on a 32-core AMD EPYC virtual machine with nothing else on it. Two ran at a time, on 16 cores each, in a shuffled order. The builds were optimised, without LTO, and had switches.
With sessions they did 28,000 to 51,000 tasks a second, which is slower than the manual's host, so compare only within a set. Set A's first row also lacks [the worker that gets ready](2801-five-crossings-for-into.md). Times are in ms.

| set | changes | servers started beside the sessions | job p99 in the first second | breakpoint p99 |
|---|---|---|---|---|
| A | none | 8, 16, 18, 15, 16, 11 | 247, 313, 356, 280, 482, 199 | 497, 388, 336, 408, 335, 316 |
| A | 1 | 12, 14, 13, 15, 4, 17 | 330, 239, 136, 427, 133, 316 | 319, 530, 251, 356, 729, 397 |
| B | none | 16, 21, 14, 15, 13, 23 | 582, 630, 635, 432, 716, 515 | 545, 427, 330, 317, 230, 413 |
| B | 1 and 2 | 14, 17, 14 | 193, 291, 179 | 248, 614, 254 |
| B | 1 to 3 | 10, 6, 16, 8, 8, 10 | 322, 165, 446, 162, 407, 265 | 916, 301, 340, 301, 443, 420 |
| B | 1 to 3, and no sessions | 0, 1, 0 | 154, 205, 140 | |
| C | none | 14, 17, 17, 16, 15, 20 | 618, 610, 701, 301, 534, 442 | 409, 430, 489, 355, 344, 287 |
| C | **all four** | 8 in each | 214, 228, 207, 169, 140, 176 | 334, 260, 290, 238, 212, 223 |
| C | all four, and no sessions | 6, 8 | 108, 87 | |

In set C, `into` had a p99 of 41 to 67 ms with no change and 37 to 131 with all four. So the steps' tail did not gain, and the aim of 25 ms is missed.

With checkouts that import pandas, at 10,000 tasks a second, 16 servers are needed. Set B had 24, 25 and 34 with no change, and 16 in all three runs with changes 1 to 3.
Job p99 in the worse of the first two seconds went from 1,029, 361 and 858 ms to 168, 309 and 347. In set A, change 1 alone took it from 834 to 1,951 ms down to 129 to 1,227.

## Wrong guesses

- **The three suspects of 2704:** a cell that grows, the bound on waiting tasks, and warming. The last had a part, and the bound on waiting tasks was never seen to. After set B I had also ruled out the cell, which set C does not bear out: see below.
- **That lessons were all of it.** Change 1 removed no server from the plain run.
- **That keeping sessions and load out of the decision would end it.** After changes 2 and 3 production's own workers still started servers on half of the nodes. I took that for chance, as an import so near the limit crosses it sooner or later, and made change 4. The count became steady, but stayed at eight.

## What is left

- **Eight of the 16 nodes start their server only after the warm-up of 2 s,** in every run and with no sessions too. At 10,000 tasks a second they start none. So production's cell probably grows from 8 nodes to 16 just as the measured time begins, and sessions meet cold nodes.
  That is inferred from these counts, and was not traced. The first second is still about twice the next, and the slowest breakpoints are still over 200 ms.
- An import of about 2 ms is now at the edge, and may start a server at any time. A rule with no edge would start one once a node's workers have spent a server's start on it, and have nobody wait. That would leave dozens of a busy client's workers on each node without it. Not built.
- A library whose import waits but does not compute gets no server from a session, so each of its workers waits.
- Sixty checkouts that start at once on cold nodes still have a breakpoint p99 of 1.7 to 3.1 s, and an `into` p99 of 91 to 979 ms, in five runs. Each node imports pandas on a core that production shares, and the sessions need about 240 workers.

## What a session's start is made of

One engineer with a pandas checkout played a round in each of eight new sessions, on six idle nodes, under `perf`. This is the optimised build from before these changes.

| share of the workers' and servers' CPU | % |
|---|---|
| the fork | 21 |
| the set-up and the exit, of which the exit is 9 | 20 |
| importing the checkout ahead of a task, and other time outside tasks | 33 |
| tasks, with their imports: checking preloaded libraries is 5, parsing the breakpoint's file 4, the tape 2 and the clock 2 | 27 |

A round took about four workers and 10,000 page faults. The profile is as flat as [1201](1201-where-a-sessions-cpu-goes.md) found it, and nothing in it was cut.

**Tests.** `tests/runtime/test_warmth.py`.
