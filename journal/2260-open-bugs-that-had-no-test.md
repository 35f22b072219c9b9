# Open bugs that had no test (open)

Subject: Checks from outside, and users' trials

**Found by** models, earlier. The known issues or the manual had each in words only, or it was a lead in [2007](2007-the-last-testers.md#leads). A model staged them, and each now has an expected failure, which failed 20 times in 20 on Python 3.11 and on 3.14.
Each program also passes with its trigger left out. No fix was built, and only the last row's cause was traced.

| how it shows | test |
|---|---|
| After the script's `addLevelName(35, "ALERT")`, a task's record says `Level 35`. `captureWarnings` and a handler's `terminator` are missed too | `test_every_setting_of_logging_reaches_a_task` |
| The file of a `StreamHandler`, or of a delayed `FileHandler` with `"w"`, stays empty | `test_a_file_behind_any_plain_handler_gets_a_tasks_record` |
| The client writes 7 through a `ctypes` pointer, and a task reads 0 | `test_a_change_behind_a_ctypes_handle_reaches_a_task` |
| `BlockingIOError(11, "full", 5)` arrives with the `filename` 5 | `test_a_blocked_writes_error_names_no_file` |
| `asyncio.wait([ref])` raises `AttributeError` | `test_asyncio_waits_for_a_ref` |
| A breakpoint in `__setstate__` is passed during a `get`, with no event | `test_a_breakpoint_in_setstate_stops_a_get` |
| A catch misses a `functools.partial`, and a line in a done-callback | `test_a_catch_takes_a_partial_of_its_function`, `test_a_catch_by_line_takes_a_futures_callback` |
| A logpoint on a `class` line fires twice | `test_a_logpoint_on_a_class_line_counts_once` |
| A saved job with a deadline of 8 s loses its owner at 5 s, and gives a value at 10 s. Load could hide it, so it is not strict | `test_a_saved_jobs_deadline_outlasts_its_owner` |
| After an edit inside a preloaded package, tasks give the old answer. It needs a warm node, so it is not strict | `test_an_edit_deep_in_a_preloaded_package_reaches_tasks` |
| A task runs on a far version of a distribution, as `outermost_module` knows that only by its first package in a namespace. I first tried two distributions in one namespace, which are compared rightly | `test_a_far_version_of_a_namespaces_second_package_is_refused` |

Three more came with the fixes of [2002](2002-an-editors-target-went-by-a-bare-name.md) and [2004](2004-locals-in-an-expression.md), which say how each ended.

## The rows against their tests

Every test that a row names was compared with its mark, its reason and its folder.

- A resource's path seemed to have no test. It had one, which no row named, and so had six more expected failures.
- One row's advice was "The same". New rows had come in above it, so it told the reader to use `as_completed` against an import that prunes folders.
- The manual said that a paused thread runs on with no event, which [2111](2111-a-paused-thread-ran-on-in-silence.md) had changed.
- Of the 192 marked cases, 190 failed as expected on Python 3.11. The one for Redis was skipped. That of a slow upload passed, and is not strict.
