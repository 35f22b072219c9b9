# Checks that passed a loss

A model read the passing tests of module state and exit handlers for those that assert a wrong result.

| test | what was wrong | now |
|---|---|---|
| `test_a_worker_finishes_and_removes_its_own_files` | It printed each name's suffix and stripped the line, so the main file could stay unseen | It compares whole names, before and after the client's end |
| `test_a_version_that_a_handler_has_read_and_not_merged_is_kept` | It asserted that the client's version loses its place, which is an open bug | It asserts that both versions survive |
| `test_a_handler_updates_anothers_file_in_place` | Its "merge" used nothing of the tasks', so it asserted that a worker repeats what the client's handler does | It merges a task's row |
| Two programs of `state_connections.txt` | They left [a file in the checkout](1513-a-file-that-two-tests-shared.md) | Their database is beside their module |

The programs that once asserted a repeated set-up or a released lease were already expected failures of the plain call's value. Those that assert that a task's writes stay in its process were left, as that is the rule.
