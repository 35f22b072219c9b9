# Dropping old entries stopped the leader's heartbeats

Subject: Saved jobs and their store

**Problem.** `values_of_100_mb_evict_nobody` failed now and then. [466](466-the-checks-filled-the-disk.md) put one failure down to a full disk, but there was a second cause.
Alone it takes 7 s. Four copies on four cores, beside 12 busy loops and another test, took 56 to 122 s, and one of seven gave up on a request after a minute. Nobody had been evicted, but the leader had changed.

**Two wrong guesses.**

| guess | what showed it wrong |
|---|---|
| The leader hands over, as a follower stores 100 MB over 3 s sooner than it does | I gave it [time by the entry's size](802-time-for-a-large-entry.patch). Six runs with that and six without had no hand-over at all, and two to four leaders each |
| A follower answers a heartbeat only once the large entry is synced | openraft's source: it waits only for entries that were acknowledged already |

**Cause.** openraft awaits `purge` in the task that also starts each heartbeat. Ours waited for its commit, which queued behind the next large entry: 0.9 to 5.2 s in the two runs that I read, against an election timeout of about 1 s.
A new leader is sent the 100 MB again, which makes the next purge due. One run went round like that through eight leaders. A real cluster with large jobs and busy disks would do the same.

**Fix.** `purge` queues its change and returns, and reads leave those entries out at once. Writes keep their order, so no later entry reaches the disk before it. A crash only leaves the old entries there. A failed write fails all later ones, as nobody else would hear of it.

| four copies at once, beside 12 busy loops | leaders in each run | seconds |
|---|---|---|
| `purge` waits | 8, 2, 3, 2 | failed, 25, 44, 34 |
| It does not | 1, 1, 1, 1 | 29, 31, 30, 35 |

The test is unchanged. `a_purge_waits_for_no_disk_and_is_synced_with_the_next_write` pins the fix.

**`test_a_full_store_refuses_jobs_and_loses_none_with_its_leaders_disk`** passed 22 times of 22 under the first load above. Its one recorded failure is [478](478-first-launches-from-threads.md)'s, which is mended, and I found no other cause.
