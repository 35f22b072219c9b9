# Listing a million saved jobs

Subject: Saved jobs and their store

**The problem.** In a model's trial of 0.6.0, `failures` was the only list of failed bookings, and two drains cut it from 32 rows to 14. The store had every result, but no key, function or labels of a job that had ended.
Its one index is by a random id, and a result can be 896 MiB.

Only the chosen design was built, so the others have no numbers.

## What is read

| option | verdict |
|---|---|
| The results and the bodies | Every listing would read the whole store, and the key is in neither |
| A row for each job, by its id | No order, and a second write to a random page for each job |
| **A row for each job, by the serial that it was saved under** | Chosen. It is in order already, and a short job's two writes meet in the buffer |
| Indexes by state and by label as well | Each is another write for every job. Left until a search of 5 s in a million is too slow |

A failed job's error is put into words by its owner, so applying an entry reads no pickle.

## Not stalling the store

Applying waits for any reader. A backup avoids that with a frozen view, but that stops the file from using pages again, and dies with its leader.
So a listing takes the lock for 64 jobs at a time, and a page is at most 16,384 jobs or 128 KiB. Its only state is a serial, which any leader can go on from.
Each job comes at most once, in the state that it had as its page was read.

One voter had a million finished jobs, and one caller saved jobs one after another meanwhile. This is a development build on four cores, which compilers shared, so the disk and the load moved more than the listing did.
The three rounds ran in turn, by `listing_a_million_jobs` in `control/tests/group/figures.rs`.

| beside the saves | it took | a save's median | its p99 | its worst |
|---|---|---|---|---|
| nothing, for 3 s | | 8.1, 8.1, 1.4 ms | 21, 15, 6 ms | 45, 20, 25 ms |
| a listing of all | 8.3, 8.7, 5.7 s | 7.7, 2.7, 1.8 ms | 24, 22, 19 ms | 33, 57, 99 ms |
| a search that finds none | 6.1, 4.8, 4.5 s | 8.6, 1.5, 1.8 ms | 27, 9, 3 ms | 71, 14, 18 ms |

What the two new rows cost each job was not measured.

## Jobs of formats 1 to 8

Writing a row for each old result as the store opens would take a million writes before the node can vote, perhaps on a full disk. So those are listed from the results' own index, with only the first 60 KiB of a result read.
They expire in order, so they all come before the first new row, and a store with none pays nothing.

Old jobs that are unfinished do get rows as the store opens. A separate pass over them was the first plan, but a job that ended between two passes would have been missed.
A row counts against the store's limit only once its job ends, so replicas agree whichever release applied an entry.
