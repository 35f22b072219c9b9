# The cost with no session, and what a session left behind

Subject: Speed and its measurement

**Problem.** [The new method](1074-measuring-three-percent.md) had never run on a quiet host, so the promise of 3% had no verdict. [A short trial](1121-gating-hooks-on-each-record.md) hinted that a cluster stayed slower after a session.

## The run

`overhead.py` played 96 rounds of each size with release builds of ee90e72a, on an idle 32-core virtual machine. That took 19 minutes. [The manual](3100-the-manuals-figures-of-earlier-builds.md#with-no-session) has the table. This is how it came to be, as costs in percent:

| rounds so far | 32 | 64 | 96 |
|---|---|---|---|
| empty, throughput | 4.0 (1.3 to 6.8) | 5.4 (3.1 to 7.7) | 4.7 (3.1 to 6.4) |
| the same, after a session | 6.4 (4.0 to 8.8) | 7.0 (5.2 to 8.7) | 7.0 (5.6 to 8.3) |
| empty, p50 | 14 (4 to 25) | 12 (5 to 19) | 16 (9 to 22) |
| the same, after a session | 39 (32 to 48) | 33 (26 to 40) | 36 (28 to 45) |
| short, throughput | -1.5 (-3.9 to 0.8) | -0.2 (-1.8 to 1.3) | -0.1 (-1.4 to 1.1) |
| its control | -1.0 (-3.5 to 1.6) | -1.1 (-2.8 to 0.5) | -1.7 (-3.0 to -0.4) |
| its verdict | yes | yes | too noisy |

The last verdict stands, as 96 rounds were planned. Two copies of one build differ by about 1%, so more rounds alone will not settle it. Every verdict on empty tasks was "no", and so was that on short tasks' p50, for the cluster that had had a session.

## What the session left

I expected a leftover on the nodes, such as a poisoned estimate of a round trip. But two clusters side by side, one after a session, had about the same links, packets, workers and tasks on each node. Only the client differed: its own thread was scheduled 0.22 times a task, against 0.13.

A client that has ever marked work tells its runtime when a wait follows another on the same thread. It sent that as an urgent message, which woke the client's thread just as the caller was about to take that turn itself. The message now goes along with the wait.

| 50,000 `get`s of a ready ref, three runs in turn on a busy host | before a session | after one |
|---|---|---|
| As it was (a release build): µs of CPU each | 1.6, 1.4, 1.2 | 5.7, 8.3, 7.7 |
| wake-ups | 13, 10, 9 | 5,201, 3,554, 3,358 |
| Mended (an optimised build without LTO): µs | 2.1, 2.1, 2.1 | 3.1, 3.1, 3.1 |
| wake-ups | 15, 12, 16 | 21, 16, 22 |

So only the process that had held the session was slowed, and in this benchmark that is the generator. **`overhead.py` was not run again**, so it is not shown that this was all of the difference. `wide.py` now times such a `get`.

The last microsecond is the message itself, and the slow side of the hooks, as that client keeps its record. I did not end either with the session: a result that a pause made late can be read after the detach.

## What stands in the way on empty tasks

4.7% is about 2 µs a task. In a profile of the release build, the debugger's functions have under 0.1% of the samples, as all the hooks are inlined. The last count of instructions was 1.2%, and recording has added tests since.
The rest is probably larger records and more cold lines after each switch of process, or the luck of two separately trained builds. These machines have no counters to tell which. Nothing was tried.
Latency follows from throughput: 10% more load raised this p99 by 44%.
