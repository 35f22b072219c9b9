# The store: what reaches redb, and when

Subject: Saved jobs and their store

**Problem.** 20,000 saved jobs a second, each a save and a result, on voters that also run tasks; and values of 100 MB.

**Layout.** The log and the state are separate redb files, as redb has one writer a file. Only the log is synced for each
batch. Each node keeps one batch in flight, which becomes one entry, and the log's writer syncs all waiting entries at once.
The state is one table, so a snapshot is a read transaction and costs nothing until it is sent.

**A wrong guess: that syncs would be the limit.** With the files on tmpfs the rate barely moved (12,300 against 10,700 jobs a
second). `perf` put about 80% of the CPU on the disk threads, mostly in redb's B-tree.

**Direct writes (92d06e6) against a 2 MiB write buffer (f7ccf2e).** 200,000 jobs on five voters in one process, alternated, with a
load average of 80 to 107 on 32 cores:

| run | direct: jobs/s | CPU s | buffered: jobs/s | CPU s |
|---|---|---|---|---|
| 1 | 10,836 | 38.6 | 21,254 | 26.7 |
| 2 | 27,158 | 35.6 | 17,847 | 35.0 |
| 3 | 11,657 | 49.0 | 13,017 | 38.6 |

The rates mostly measure the neighbours; the best single run is the loser's. The buffer stays because it used less CPU in each
pair, 19% less in all. I had expected a third of the CPU.

**One 100 MB row slowed every later job.** The test with 100 MB values passed, but on real processes small jobs that followed three
large ones took 150 ms each. My reading: redb loads a whole leaf to find that a key is absent, the leaf was larger than its cache,
and new keys sort right beside it. Values are now stored in 60 KiB pieces.

| after three jobs with 100 MB in and out | one row | pieces |
|---|---|---|
| `submit` and `result` of a small job, median of 30 | 150 to 162 ms | 5.7 ms |
| each large job | 8.7 to 11.1 s | 7.4 to 8.2 s |

The log still holds a large entry as one row; it is only read in order.

**Admission is the leader's, outside the log.** If the state machine refused jobs, a refused 100 MB job would first be written to
five full disks. The leader turns it into a lookup instead, so a key that already exists still gets its answer.
