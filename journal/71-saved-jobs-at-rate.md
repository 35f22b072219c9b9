# Saved jobs at 20,000 a second

Subject: Saved jobs and their store

**Problem.** The aim is 20,000 synced jobs a second on 16 cores. The only figure was 11,800 on 4, and it stopped the clock
when the last job was submitted, not when its result was read. The benchmark now waits for the results.

**Measured properly, 0.1.0 was already at the edge of the aim.** Eight clients of 64 threads, 160,000 jobs, 16 cores of a quiet
host, alternated. The second column also has others' work on the task path.

| jobs a second | 0.1.0 | 0e90fee |
|---|---|---|
| 4 nodes, 3 voters | 19,760; 23,590; 23,250 | 26,070; 25,210; 25,330 |
| 5 nodes, 5 voters | 18,940; 20,250; 20,710 | 23,150; 23,780; 24,540 |
| Kestrel jobs of 17 empty tasks, `hopstep bench --entry saved`, in tasks | 78,652; 71,788; 76,928 | 106,428; 110,266; 111,780 |

## What a short run hid

Over 4 s the p99 of a job was 57 ms. Over 36 s, with 700,000 jobs stored, it was 112 to 123. Job ids are random, so writing out
the 2 MiB buffer touches a page of the index for nearly every job, and applying stood still meanwhile, and every commit with it.

A copy of the buffer is now written by another thread (6d5336f). Reads still look in two places, not three: the buffer keeps its
rows until the copy is in the file, and then drops those that are still the same allocation. A row that was removed meanwhile
gets its tombstone then. Checkpoints use the same path.

| 5 nodes on 12 cores of a busy host, 20 s, one run each | jobs a second | p50 ms | p99 | p99.9 |
|---|---|---|---|---|
| before | 16,540 | 29 | 100 | 122 |
| after | 15,402 | 28 to 34 | 54 to 61 | 151 to 172 |

So it halved the p99 and gave no throughput there, and the worst thousandth was worse, which I did not explain.

## Wrong guesses

- **That syncs were the limit.** One takes 0.14 ms on that disk, and tmpfs gave 13,267 against 10,869.
- **That thread hops were the latency.** The same commit keeps the end of the log in memory, so replicating and applying no
  longer read it back, and skips a disk thread for a plain receipt. One job at a time stayed at 4.7 to 4.9 ms.

## Where a job's CPU goes

About 590 µs with five voters: 24% of the machine's samples on the stores' threads, 11% on the control threads, 9% in the
nodes' loops and the clients' main threads, 3% in workers, and 31% in the clients' other threads, with 23% idle. A third of the
clients' share is futex calls. `submit` blocks, so each job in flight is a thread, which is woken for its reply and again for
Python's lock. Letting the client's own thread send for a crowd (5195421) saved about a tenth of the clients' CPU in one pair of runs,
which also had threads sleep without a timeout; that part was dropped.
Passing the wake-up from thread to thread would save more, but delays a reply behind a thread that goes on to other work, and was
not built.
