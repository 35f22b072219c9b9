# The last testers

Subject: Checks from outside, and users' trials

Four models tested 842785cd, and three more tried the fixes from 2000 on. None wrote the code. The finds are model-made.

| part | finds | what held |
|---|---|---|
| Recorded runs, and reading | 3 | 30 minutes with 370 faults, 14,660 jobs and 1,553 stops changed no value and copied no paused task |
| The store and its tools | 4 | Eight upgrades, rolling drains, and 600 cancels through a full stop |
| The client | 17 | The watch for resets never crashed or changed a client's own results |
| The debugger | 9 | 240 pauses with a fault each, and 4,576 sessions beside 24,199 jobs |
| The fixes | 17 regressions | Each entry says what was undone. No tester saw the final tree |

**Memory.** The growth in [1806](1806-a-third-six-testers.md) fits the voters' 72 MiB of caches. Over 22,000 saved jobs they levelled off at 93 to 95 MiB, and other nodes stayed at 13. Under faults three nodes peaked near 124 and ended at 102 to 104.

## Two failures

In one run of the whole suite these failed within half a minute of each other, while nodes were slow to start. Both guesses below proved wrong: [the tests were at fault](2200-two-tests-weighed-the-whole-suite.md).

- `test_a_backup_gets_through_a_slow_link` carried 5.3 MB for 3.1. A piece that was sent again would explain that.
- `test_a_full_store_refuses_jobs_and_loses_none_with_its_leaders_disk` had only 18 jobs accepted. The leader counts admitted requests against the limit, so repeats of slow ones would explain that.

## Leads

- An opcode tracer on Python 3.14 loses events once code is watched for resets.
- A retry may be charged to a worker that is dying before it begins.
- A subclass of a psycopg2 error with two arguments escapes its `except`. `BlockingIOError(11, "x", 5).filename` becomes 5.
- With 1.5 MB free, a cancel of a running saved job had not returned after 50 s.
