# Checks that passed a loss

Subject: Code, files and packages

A model read the passing tests of module state and exit handlers for those that assert a wrong result.

| test | what was wrong | now |
|---|---|---|
| `test_a_worker_finishes_and_removes_its_own_files` | It printed each name's suffix and stripped the line, so the main file could stay unseen | It compares whole names |
| Two programs of `state_connections.txt` | They left [a file in the checkout](1513-a-file-that-two-tests-shared.md) | Their database is beside their module |

The programs that once asserted a repeated set-up or a released lease were already expected failures of the plain call's value. Those that assert that a task's writes stay in its process were left, as that is the rule.
So was `test_a_version_that_a_handler_has_read_and_not_merged_is_kept_aside`, though the place that it asserts is an open bug. A model's review found its replacement weaker.
