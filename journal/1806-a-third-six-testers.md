# A third six testers

Subject: Checks from outside, and users' trials

Three models tested 7fa9dcc3, and three more tried the fixes in 1800 to 1976. None wrote the code. The finds and verdicts are model-made.

| part | finds | what held |
|---|---|---|
| Recorded runs, and reading | 10 | 30 minutes with 281 faults and 14,833 jobs gave no ref or key two values |
| The store and its tools | 11 | 2,048 saved jobs and 759 cancels through 66 faults |
| The client and the front ends | 17 | Large values, retries, forks and threads |
| The debugger's fixes | 7, six of them regressions | Plain siblings beside stops below retries |
| The fixes to the store and to refs | 6, all regressions | The upgrade, three restores, a token and 15 full disks |
| The fixes to files, logs and state | 17, all regressions | Resets, reloads and late imports |

**Guards on files and logs bred new losses for the third time.** Six of those fixes were undone. Two more regressions showed only in the whole suite, in tests far from the change. No tester has tried the repairs.

**The long run.** Descriptors stayed between 109 and 116 on the steadiest node. Its memory did not stay flat: 50, 80, 89, 105, 113 and 114 MiB, by medians of five minutes. The store's caches of 72 MiB would explain that, which was not measured.
One ref never answered, as its 42 s of work began nine times before its client gave up.

## Not tried

Indirect versions, `py_modules`, preloads, psycopg2 and Redis, a client on a second machine, restores under clock skew, drains under waiting children, two sessions in one job, and evictions by a firewall.
The [watch for resets](1885-an-old-table.md) writes to Python 3.11's code objects. One hot function held, and it deserves more.

## Leads

- An import's `DROP VIEW` and `CREATE VIEW` undo the client's view. One that clears a folder raised, but two of 100 files had gone.
- `builtins.print = pprint.pp` and `np.seterrcall` reach no task. `BlockingIOError` loses `characters_written`.
- A task that was offered to a frozen idle worker had no answer after 8 s, despite `timeout=1`.
- One task ran 4.3 s past "Cancelled".

## Changed checks

| check | verdict |
|---|---|
| The looser ones of [1512](1512-six-more-testers.md) | Restored: the crowded node, the memory sizes, the "compared" cases, 25 workers, and one outcome in each of three store tests |
| The fault run's excuse for a late sibling, and four of the oracle's | Gone or narrower |
| Three tests of exit handlers, the wait of a store that refills, and the size of shared pages | Found looser, and then restored by their authors. A second review found them as strict |
| Two tests of `test_node_spilling.py` | Their first sizes are back, which leave **more headroom.** They were not run against the old bugs again |
| The fault run counts from when a fault has struck, with no cap | **Looser** by the review. It is kept, as the earlier count blamed the product for the run's own delay |
| `late_word_from_a_jobs_earlier_owner...` | **Looser:** it allows a round of acknowledgements before the stop |
| `test_cancel_user_counts_the_jobs_of_a_node_that_is_evicted_late` | It expected success. It now expects the same count, the frozen owner's name and a failure, by [the new rule](1830-cancelled-under-an-evicted-node.md) |
| Two tests of seeds | They expect `StateError` and an unchanged database, where the expected failures wanted the task to run |
| `Machines.start` | It deletes the file of given-up clusters by default, so older tests still check the other fences alone |
| `test_many_objects_of_a_library_cost_a_worker_no_more_each` | **Not restored:** it takes the least of three runs |
| Four passing tests | They still assert a known difference: two of `__globals__`, a copy's finaliser, and a version that is set aside |
