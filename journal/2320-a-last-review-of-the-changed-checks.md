# A last review of the changed checks

Subject: Tests and their reviews

This is model-made, by a model that wrote none of the changes from 199bb4cd to 4d2bea98. Its own repairs, below, have had no review.

## Existing checks

| check | verdict |
|---|---|
| The slow backup, now `alone` ([2200](2200-two-tests-weighed-the-whole-suite.md)) | **It had become looser.** It carries 3.22 MB, so 2.0 MB could have been sent twice, against about 0.6 when it was written. The bound is now 1.1 times the file's size. The link carried 1.002 times, in 6 runs |
| The full store, now `alone` | As strict as when it was written, when the suite had 0.38 MB. It accepts 41 to 43 jobs, where it wants over 20, and checks each for loss |
| psycopg2's autocommit and read-only ([2240](2240-carrying-psycopg2s-session-was-undone.md)) | Strict expected failures now, as their fix is undone. Each passes with the package's Python code of 199bb4cd. Four cases are gone: two in an open transaction, `set_session` after a launch, and read-only with autocommit. The test of the undone `StateError` went with it |
| A resource's path on another machine | The same, and it passes with that code too |
| A reset after a call that launches, and a getter that takes a name | Strict expected failures now, the first only on 3.11. They want the plain program's value, and fail by the wrong one |
| The last sixteenth of a node | **Looser:** an expected failure that is not strict, as its fix is undone. Any failure of its script counts as the bug |
| A frozen idle worker | **Looser** likewise, and its large case is gone. A task that had only failed would have passed, so its value is checked again |
| Two tests of rollovers, removed | Each has a twin in `test_known_logs.py` |
| Subprocesses of debugged workers, a factory's target, a comprehension's target and its `locals()`, `up` beside a leaving node | Stricter |

The new tests of psycopg 3, `locals()`, an editor's targets, a method's keywords, `up` and restores fail on 92c4d23e, apart from cases that guard what worked there.

## Ways to fail now and then

| doubt | what was tried |
|---|---|
| Five strict expected failures took any `breakpoints_dropped` for the mended bug | **Shown** on one: with the nodes frozen for 4.4 s, "has not reached machine n0" made it pass. The event must now name a task, and that trial fails as expected |
| One of them took a child's sleep for an event | **Shown:** with a delay of 3 s, the callback ran on the task's own thread and was caught. The child now waits for a file |
| Other margins depend on the suite's size | With a module of 0.5 MB more, 173 tests of links, stores, backups and memory gave their usual results |
| The limit of 120 s | The running client's refusal takes 63 s, of which 60 are the client's own wait. Nine tokens take 59 s of their 280 |
| The build with no debugger | With the import of `hopstep.debug` barred, all files load, and the new tests that need it are marked. That build itself was not run |
| `faketime`, `nft`, packages | No new test needs either tool, and the test group has each package |

The repaired tests ran 20 times on 3.11 and on 3.14, beside load. The other new tests ran 2 to 20 times.

**Left,** by reading:

- `test_nodes_pass_large_code_on` counts the suite's code, and would lose its room for a slow node at about 3.5 MB. The suite has 2.05.
- `test_a_save_that_is_sent_again_is_not_refused_for_the_room_of_its_first_try` counts that code towards its cut, which may so come before the save is whole. It was not run against its bug.
- `test_a_tasks_callbacks_run_before_its_process_ends` has 3 s for 0.6 s of callbacks, so a stall of over 2 s just then would fail it.
