# Voters grew under saved jobs

Subject: Memory

**Found by** a model, in [1308](1308-recorded-runs-and-old-reports.md), which did not learn where it ends.

**Cause.** The first 72 MiB are the store's caches. I expected a table that kept something for each job, and found none. The rest is `malloc`: the store works on a pool of threads, each gets a heap of its own, and the cache's pages move among those.
`MALLOC_ARENA_MAX` showed that, on an unchanged build.

| results of 1 kB saved, thousands | 60 | 120 | 200 | 360 | 780 |
|---|---|---|---|---|---|
| the largest of three voters, MiB | 126 | 149 | 177 | 202 | 208 |
| with one heap | | 93 | 94 | | |

With results of 30 kB, 13,000 jobs left 153 MiB, 129 with two heaps, and 102 with one. Only the last was flat. Descriptors stayed under 50 in all. These are single runs of a development build on a busy host.

**Fix.** A node sets that limit to one. Its workers are not affected.

**Cost.** Its threads share one lock for all but small blocks. In three pairs of `hopstep bench --nodes 3 --workers 1 --closed --size none --sessions 0 --entry saved --duration 4`, tasks a second for each core were 4 to 9% fewer.
That was a development build on a host with a load of 130, where like runs differed by 9%. No release build was timed.

**My first version** set the limit after the log's threads had started, which left two heaps. The test then failed in 6 runs of 40.

**Test.** `test_a_voter_stops_growing_once_its_cache_is_full`.
