# Five rows of the known issues, tried again

Subject: Code, files and packages

[2564](2564-the-rows-after-a-second-pass.md) had left each of these open. Models had found them all.

| bug | cause | fix | left |
|---|---|---|---|
| A task's own connection wrote through a server's function, though the client's was read-only | A `SELECT` counted as a read | While the connections differ, a call runs in [the trial](3367-the-server-judges-an-imports-statement.md), and is undone if it writes | Other drivers than psycopg |
| An import's `DELETE` through asyncpg ran in each worker | The driver was not checked | Its five methods are, as psycopg's are. Jobs that 0.7.0 saved go on as they were | Its prepared statements and `copy`; pyodbc, mysqlclient and `RedisCluster`, for which nothing was built |
| An import's line that stayed in a buffer was appended by each worker | The fence compares only what is written within it, with what the client has written | Both flush the files that an import appends to: the client before a launch, and a worker before it leaves the fence | A command's or a library's lines, as the client does not know which files those wrote |
| A path in a `ConfigParser` was the client's if anything else in it differed | The object travels whole | Each string that the worker's own object has as a path into the copy is put into the client's object, in place | A `Path`, and a string in a tuple or a slot |
| An embedded cluster's tasks kept a variable that the script had removed | The node inherits it | A task's own code finds it gone. Imports, set-ups, the hook and libraries keep it, as [three fixes](2302-a-removed-variable-stayed.md) broke those | Libraries and commands |

For the variable, 2564 had proposed an error. To hide it gives the plain call's answer instead. A first form hid `OMP_NUM_THREADS` too, which the node sets by itself, and an older test caught that.

**Stored.** A state's settings have a new last field with a default, so older jobs open as they did.

**Not built: native reads of an outdated copy with no fanotify.** inotify names no process, so one worker's import would fail another's task. Access times are off or daily on most disks. To fail every task whose copy has an outdated file would fail any program that logs beside its code, which a test forbids.

**Tests.** Three that were expected to fail, `test_an_import_leaves_the_rows_through_asyncpg`, which needs that library, and `test_a_tasks_own_code_lacks_it`.
