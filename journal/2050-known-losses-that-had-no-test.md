# Known losses that had no test (open)

Subject: Code, files and packages

**Found by** models, each once ([1806](1806-a-third-six-testers.md), [1873](1873-the-new-guards-disturbed-right-programs.md)). Two had only been read. Each now repeats in 20 runs of 20 on Python 3.11 and on 3.14, and has a strict expected failure.

No fix was built for these. Most would be another guess about files, and such guards have bred losses three times. The last column is reasoned.

| how it shows | cause | test | why it is left |
|---|---|---|---|
| A handler merges parts with polars or pyarrow and removes them. The row is there twice | A worker removes a part only if it saw the handler read it | `test_a_handler_that_merges_parts_by_native_code_doubles_no_row` | To remove an unread part loses it if the handler only cleans up |
| A handler renames its part and removes the folder. The task's part is gone | The client's handler runs before the worker's | `test_a_handler_that_renames_its_part_loses_no_tasks` | The client would have to wait for its workers' ends before its own handlers |
| An import keeps the two latest folders. One more is gone | The worker counts the client's new folder, and earlier runs' files have no guard | `test_an_import_that_prunes_old_folders_does_so_once` | A node may need to prune its own cache |
| An import runs `rm -f out/*`. The client's files are gone | The command names no file of the client's | `test_an_import_that_clears_a_folder_by_a_pattern_leaves_the_clients_files` | To expand patterns would refuse `ls out/*` too |
| An import drops and makes a view. The client's later one is undone | Both count as harmless | `test_an_import_leaves_the_view_that_the_client_has_replaced` | It is SQLite's only way to replace a view, and the `DROP` comes before the new text is known |
| A database beside `__file__` is empty in a node's copy | [1870](1870-a-commands-rows-in-the-nodes-copy.md) | `test_a_database_that_an_import_opens_in_the_nodes_copy_has_the_clients_rows` | As there |
| Edited data in `py_modules` is old in a node's copy | [1881](1881-shipped-data-went-with-its-folder.md) | `test_an_edit_of_data_in_py_modules_reaches_the_nodes_copy` | Each launch would have to look at every shipped file |
| `builtins.print = pprint.pp` reaches no task | The search for assignments leaves out `builtins` | `test_a_librarys_function_can_be_a_patch_of_a_built_in` | Shells and hopstep put functions there too |
| With `np.seterrcall`, a task's overflow raises `NameError` | The mode travels, and the callback does not | `test_a_task_has_numpys_callback_for_errors` | Options are loaded before the program's modules, which a callback may need |
| A timed log's `rotator` cannot `flock` the log | [1984](1984-a-rollover-waited-for-our-lock.md) | `test_a_timed_logs_rotator_may_lock_it` | Other machines see only that lock. The test does not block |
| A renamed rotating log gets no more records | [1970](1970-a-rotating-log-lost-records.md) | `test_a_rotating_log_that_the_program_renames_gets_later_records` | Another process's rollover is the same rename |

**Not repeated.** An import that cleared a folder had raised with two of 100 files gone. With `unlink` or `rmtree` and one worker, no file went: written, empty, copied with its date, renamed or linked. That search found the command above.
