# Checks that were made strict again

Subject: Tests and their reviews

[1806](1806-a-third-six-testers.md#changed-checks) listed these. A model that had written none of them changed them. Each changed Python test then ran 20 times on 3.11 and on 3.14, at a load of 35 to 50.

## Passing tests that asserted a known difference

There were seven, not four. Each difference keeps its expected failure.

| test | it asserted | it asserts now |
|---|---|---|
| Two that read a password through `__globals__`, and one through `__dict__` | The import's `None` | The password is nowhere in the worker's private memory. The same search finds a secret that the task names |
| `test_a_worker_finalises_only_the_copies_that_a_task_has_changed`, now `test_no_unchanged_copy_is_finalised_and_a_tasks_row_is_written_once` | The row is written while the client has the object | No unchanged copy is finalised, and by the script's end the row is written once |
| `test_a_copys_finaliser_leaves_what_the_client_has_written_since` | The task's row is aside at once | The client's row stays, and by the script's end the task's is in one file |
| `..._not_merged_is_kept_aside`, now `test_a_handler_that_reads_and_does_not_merge_destroys_neither_version` | The client's version is the one aside | The file and what is aside hold exactly the two versions |
| A dependency's 2025.4 against 2026.1 | The node's answer | That is an expected failure. If the two have the same code, all 25 tasks must run |

A first form of the fourth row looked after the script had ended, and the task's version was gone. The client's own handler had written its own rows over it, as a task's change to a module never reaches the client.

## Loosened checks

| check | now | against its old bug |
|---|---|---|
| The fault run's `struck` | At most 2.5 s after `begun`. The slowest strike on record took 2.3. That is still 2.5 s more than 0.5.0 allowed | It is the run's own rule, and has a test |
| `late_word_from_a_jobs_earlier_owner...` | Its first form asked for the bug of [1912](1912-a-tasks-own-earlier-attempt.md). The stop must now wait for the round that names its task, and for no time or other answer | Fails if `note_takeover` believes every owner |
| The least of three runs, for many objects | It stays, beside a test that counts a worker's lines in one run. Each object costs 228 at every size | Fails with the old `_tied_to` |
| Two tests of `test_node_spilling.py` | They run at both sizes | All eight cases raise `OutOfMemoryError` on the parent of c7369bd8 |
| A far version of a dependency that its package does not declare | Back. **It fails, so it is an open bug** | |

No fix was tried for the last. A client would have to compare every package that it has loaded, which refuses nodes for packages that no task uses.

## Others

- **PostgreSQL and Redis** are installed by `.ci/run`. Root runs the first as `nobody`, and `chmod o+x` on the work folder was not enough, as that process keeps root's group. Where `nobody` cannot run it, the tests skip and say so.
- **`test_lists_a_jobs_tree`** looked for a 7 in a listing that a long path had filled, and a 7 in the path would have passed. The task now has that one argument, and the listing must equal it.
- **Format 7** has an archive, `842785cd.tar.xz`. Its store and its backup open whole.
