# A child's verdict came ahead of the news

Subject: Adoption and second copies

**Problem.** `test_a_paused_task_that_passed_on_a_pending_ref_runs_once` [failed about one time in ten](896-what-the-tests-wait-for.md) under load. The child's node heard of the parent's death first, and sent `LostRef`.
Its owner knew of no lost ref, so it failed a child with no retries for good. The ref then counted as read, and the paused task could not be adopted.
By reading, a child with retries could lose the same race twice.

| option | verdict |
|---|---|
| The verdict names the ref, and the owner takes that as the news | Not built. The child's node may only have lost its own channel, and the owner would give up a ref that works |
| Put the child back to wait at once, as for a known loss | Not built. If no loss comes, a task with no retries would have to run again |
| **Keep the verdict unjudged until the owner has news of the refs** | Chosen |

It waits only while the parent may be adopted, and for 15 s at most, after which a channel would have ended. The owner fetches the refs meanwhile, as an owner that has lost only a worker tells nobody who has not asked.
Unmarked work pays one failed look-up, on that verdict alone. Two scenes in `sim/src/scenes/lent_refs.rs` play the order with the news and without it.

## A ring that did not end: not found

The suspect was a presumed hold that outlasts its session. By reading it cannot: each presumption is followed by a question to the job's owner, or to its next one, and the answer replaces it.
The test was then run 90 times, nine at once on three cores, with a random node stopped for 10 to 600 ms at a time throughout, so that probes go unanswered. Every job ended. It stays open, and the test is unchanged.

## A test that moved its own deadline

`test_a_parents_wait_ends_as_it_would_with_no_pause[late]` failed on starved cores, where a child that was 3 s late met its deadline. The parent waited for all fifteen children to pause before it began its 3 s.
Turns of that wait are given back only once the child is paused, so a start that took over 3 s moved the deadline past the child's end, and "in time" was right. That is from reading, and the start was not timed.
The late case now begins its wait at once, and waits for the pauses afterwards. Its times and its assertion are unchanged.
