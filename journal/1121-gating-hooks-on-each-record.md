# One paused task slowed all the others

Subject: Speed and its measurement

**Problem.** With no session, an empty task took 2.6% more instructions than in the build with no debugger. Beside one paused task it took 6.1% more, as the hooks asked only whether anything on the node was debugged.

They are now 1.2% and 2.8%. **The aim of 0.7% is missed for both**, and no gain in throughput or latency has been shown.

## The counts were not steady

We had taken Callgrind's counts to be free of the host's load. But one build gave from 72,786 to 95,485 instructions a task. Valgrind slows the work and not the timers, so a node that gets less of a core takes more empty turns.

| option | one build against itself |
|---|---|
| Each case on a core of its own, under `SCHED_BATCH` | 2.3% apart side by side, and 8% between runs. Not kept |
| Also count the node's calls of `epoll_wait`, fit what one costs, and compare at equal wake-ups | 0.2%. Kept, with a control |

## Figures

These are of optimised builds without LTO, on a busy host, with each case pinned as in the first row. Each count is of 500 jobs, and every answer is checked. Few runs went into each row, so they are good to about 0.3 points.
The builds are up to one unrelated fix apart, and are from before recording and actors, which add tests of their own to this path.

| build | runs | at equal wake-ups | cost |
|---|---|---|---|
| no debugger | 5 | 72,812 | |
| before | 2 | 74,711 | 2.6% |
| after | 2 | 73,702 | 1.2% |
| before, beside a pause | 1 | 77,240 | 6.1% |
| after, beside a pause | 2 | 74,845 | 2.8% |

Uncorrected, against the plain build that ran beside it, "after" cost 1.6% and 1.0%, and beside a pause 5.9% and 2.7%.

## Changes

They were built together. Each one's gain is read from the profile's functions, in instructions a task.

| change | gain |
|---|---|
| A *census* counts the agent's records in 1,024 buckets, by ticket or task. A hook returns if its bucket is empty | about 1,900 beside a pause |
| A launch's digest and its turn share one look for the parent, the hash of the last function's name is kept, and a short call with no refs is hashed at once. The digests are the same as before | about 280 |
| A worker notes an attempt's thread in an atomic, and no longer takes a lock twice. With two smaller changes there | about 50, which is within the workers' noise |

| option | why not |
|---|---|
| Each hook looks up its record | That is what the slow side began with, at 60 to 250 instructions a hook |
| The runtime passes each hook its record | A hook needs the whole runtime too, and a worker's message is seen before any record is looked up |
| Take digests only at an attach | The parent would have to keep the arguments of children that have ended, and their refs' values |
| Side tables in place of the `debug` fields | Those are 16 to 24 bytes. They hold the counts that every unmarked task writes for an attach, so a table would add a lookup. A test now pins their sizes. Cache misses were not measured again |

## What is left

| where | instructions | |
|---|---|---|
| Workers | 400 | No function has over 70. Moving larger records is about 60, and the rest is single tests |
| The digest | 250 | With the box that a parent keeps them in |
| A byte in each launch, offer and wait | 150 | It needs other message variants for marked work |
| Beside a pause, the client's process | 600 | The session lives there, and its timers are stretched as the node's are. How much of this is a task's was not found |
| Beside a pause, the node | 600 | About 300 is in the hooks. A third or more of that asks whether a task's results are watched, as the census does not count watches |

## A side effect

An unmarked offer used to start the agent's beat on a node that had only a standing catch, and it then rang until the session ended. Now only a record starts it. [The catches' cost on an idle node](1073-a-standing-catch.md) was not measured again.

## Can `overhead.py` resolve 3%?

It played eight rounds of empty tasks with the same builds, on three cores of a host whose load average was near 100. A round took 50 s. Every verdict was "unclear".

| measure | cost | after a session | control |
|---|---|---|---|
| throughput | -0.6% (-7.0 to +6.3) | +7.3% (-0.6 to +15.9) | +2.7% (-5.3 to +11.3) |
| p99 | +2% (-44 to +88) | +36% (-25 to +146) | -33% (-64 to +22) |
| p99, from throughput | -0.4% (-27 to +30) | +5.5% (-33 to +88) | +2.0% (-26 to +58) |

At that spread, 96 rounds would give throughput to about 1.6 points, and p99 to about 15. The effect of 10% more load was itself unresolved (-23 to +50%), so latency needs a quiet host.
The cluster that had had a session looks worst on every measure. Its intervals hold zero, but a longer run should look at it first.
