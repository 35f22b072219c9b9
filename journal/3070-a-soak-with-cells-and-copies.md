# A soak with cells and copies

Subject: Memory

**Question.** In [the first soak](1232-a-soak.md), nodes grew by 0.4 to 1 MiB a minute, and the causes were guesses. Cells, warm fork servers, labels and copies have come since. Does anything leak? This entry is model-made.

**Answer.** Descriptors, threads, processes and gauges are flat, and an old cluster is as fast as a new one. Resident memory is not quite: nodes still gain up to 0.9 MiB a minute after minute 15. Memory in use gains at most 0.2, and what grows there is caches that have limits. The rest is freed memory that glibc keeps.
Profiles also showed two real leaks, too small for any soak to show. One is mended, and one is open.

## Method

All runs are single runs of an optimised build of c717e058, on a busy host. So none has the mend below.

[The script](../benchmarks/soak.py) now has twelve nodes in three zones, which is more than one cell. Five may vote. Each has 512 MiB and keeps saved results for 60 s, so that records (32 MiB) and results reach their limits early.
The traffic is that of the first soak, with a label on each plain job and a copy in a fifth of the long session's rounds. Every 3 s a new client comes with its own script name, code and session, and one in five is killed while it has a task paused.
About every 28 s, one of eight nodes is killed, wiped, replaced under a new name, frozen or stalled. Two voters and two nodes without a vote are spared. Each figure is a period's median.

## Run A: 30 minutes on two cores

It had 65 faults and 535 clients. All 51,904 jobs, batches of calls and rounds of steps were right.

| until minute | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| n0, the first voter and the cells' keeper, resident MiB | 40 | 80 | 69 | 75 | 79 | 84 |
| n1, a voter that runs a task of every client | 54 | 66 | 67 | 70 | 72 | 76 |
| n10, with no vote | 73 | 78 | 78 | 78 | 79 | 81 |
| n11, with no vote, which runs the copies' originals | 28 | 54 | 60 | 61 | 61 | 62 |
| the service's client | 63 | 79 | 74 | 74 | 75 | 85 |
| the long session's client | 17.5 | 17.8 | 17.8 | 17.9 | 18.0 | 18.0 |
| n1's descriptors; threads; processes | 75; 13; 8 | 75; 14; 8 | 73; 14; 6 | 75; 14; 6 | 75; 14; 7 | 76; 14; 7 |
| n11's | 66; 9; 22 | 68; 9; 24 | 66; 9; 22 | 66; 9; 23 | 62; 9; 18 | 67; 9; 24 |
| a voter's data folder, MiB | 0.5 | 0.8 | 1.0 | 1.2 | 1.5 | 1.7 |
| the copies' layers, MiB | 1.2 | 3.8 | 5.6 | 7.6 | 9.5 | 11.6 |
| job p50; p99, ms | 3.3; 26 | 3.8; 21 | 3.7; 23 | 3.9; 21 | 4.2; 25 | 5.0; 45 |

Each spared node had the same one or two fork servers throughout, and no gauge of tasks, objects, sessions, links or channels rose. The layers last as long as their session, as the manual says, and were gone after the run.

**The p50 rose, and I suspected a scan of something that grows.** So in minutes 28 to 30, a fresh cluster with the same traffic ran on the same cores. Jobs took 6.1 ms on the old one and 6.2 ms on the new, and five other kinds were as close. The drift was the host's, and the last column includes that neighbour.

## Run B: in use, or only resident?

Resident memory cannot tell a leak from the allocator. So the soak ran again for 25 minutes, with a thread in each spared process that read `mallinfo2`. All of its 43,000 checks were right.

| MiB in use; freed but kept, until minute | 5 | 10 | 15 | 20 | 25 |
|---|---|---|---|---|---|
| n0 | 52.8; 17 | 54.4; 19 | 57.0; 18 | 57.0; 25 | 57.7; 23 |
| n1 | 31.9; 0 | 53.2; 1 | 56.5; 3 | 57.3; 5 | 58.5; 6 |
| n10 | 37.4; 0 | 49.3; 2 | 49.9; 5 | 50.0; 4 | 50.2; 4 |
| n11 | 37.3; 1 | 45.6; 1 | 49.9; 21 | 49.9; 26 | 49.1; 22 |
| the service's client | 6.9; 41 | 7.3; 46 | 7.3; 51 | 7.4; 51 | 7.4; 51 |

The client uses 7 MiB, and glibc keeps 51 more, in steps of the 5 MiB value. That confirms the first soak's guess. A node gives such memory back when it falls idle or is short of memory, and these were never idle. That part was not seen to level off on the voters.

## What is in use

Two shorter runs were profiled with heaptrack, and each call site's live bytes were compared over time. One was the soak for 8 minutes, with 46 faults and 492 clients.
The other had nine nodes for 7 minutes with no faults. It had 1,939 clients, 11,800 saved jobs, and 390 each of named actors and forced cancels.

| what grew | its limit | seen to stop? |
|---|---|---|
| Records and logs | A sixteenth of the memory, and 16 MiB | Yes |
| Departed clients' code, 8 KiB each in the soak | Swept after each 16 MiB, with 4 KiB counted for each blob | Yes: it fell from 4.0 to 1.4 MiB in the second run. The soak would need about an hour |
| The end of a voter's log | 512 KiB as encoded, which is some MiB in memory | Yes, in the second run |
| The store's caches and files | 8 and 64 MiB of cache | No. The caches had 3 MiB after the 11,800 jobs |
| What fork servers have learned of each version, and which functions block | 4,096 entries each | No, read in the code |
| Failures, ended sessions, ended channels, and a session's events | 1,000; 1,024; 65,536; 100,000 | No, read in the code |
| Compiled modules on disk | 16,384 files | No, read in the code. I took its 1,800 files for a leak |
| **Originals' results, in a session** | None | Mended |
| **Nodes that have gone** | None | Open |

On n1, clients' code is about 0.15 MiB a minute at the soak's rate, which is most of its growth in B. After the second run and 75 s of rest, both profiled nodes had no task, object, worker, session or guest.

## A session kept the result of every call that it had copied

It needs the original's result only to show it beside the copy's, and never dropped it. That is up to 64 KiB for each. The soak's results are a few bytes, so the profile showed it only as a count that rose with the copies.

| option | verdict |
|---|---|
| Drop it when the copy ends | An original that outlasts its copy would still leak |
| Keep the latest few hundred | A burst could push out one that is needed, and the event would say "has no result yet" |
| **Keep it only while a copy of that task is asked for or ordered** | Chosen. An original can end before its call is sent, as that waits for the refs in its arguments. So the agent then repeats the ending after the call |

With results of 60 kB, 100 copies grew the debugger's memory in use by 6,156 KiB before, and by 251 KiB after. The latter was a development build, and includes the session's events.

## Every node that has gone is remembered

The control group forgets old names, but a runtime keeps each life that it has seen end. In a scene of 5,000 replaced machines, that took 2.3 MB at the peak, or about 0.5 KiB for each. A client's list of members and a session's names grow in the same way.

It was left open. About 50 places ask whether a peer is gone, and a ref whose owner had been forgotten would be awaited for ever. A sound limit needs another way to tell that an unknown life is over, which is a change of design.
A cluster that replaces 400 machines a day costs each node about 70 MiB a year. The scene is an expected failure, in `crates/sim/src/scenes/lost_nodes.rs`.

**Not covered:** cut links, the loss of the keeper, heavy load, clients with large libraries, and a run that is long enough to fill every cache.
