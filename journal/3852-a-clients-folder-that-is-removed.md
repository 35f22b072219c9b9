# A worker leaves a client's folder that has been removed

Subject: Code, files and packages

**Found by** two model testers. A CI step submitted a job and its workspace was removed. The job started a `multiprocessing` pool, `os.getcwd` raised, and that error was saved. [3355](3355-a-task-runs-in-its-clients-folder.md) had left the same open for detached actors.

| option | verdict |
|---|---|
| Run saved jobs and detached actors in the node's folder | Their rows would go there again while the client's folder is still there |
| Have `os.getcwd` give the old path | A spawned child enters that path, and fails |
| Look before each task | The folder goes in the middle of one, and every task would pay |
| **Go back to the node's folder when the removal is first met** | Built |

A worker meets it in `os.getcwd`, a command, or a write or a database by a relative path. It is then where a retry would start, and has the same checks. A task's own folder that it has removed is told apart by its inode.

**Left.** Native code's `getcwd` still fails until Python has met the removal.

**Two more faults of 3355,** from one of those testers.

- A script with no module that had written no file sent no description, so its workers had no audit hook, and a relative database went to the node's folder. A worker that lacks the folder now listens for `sqlite3.connect` anyway. Its tasks pay for the hook, as those of any program with a module do.
- An absolute path directly in the node's folder was taken for a relative one. The engine's own URL is now read. The old guess stays only for code that makes paths absolute itself.

**Tests.** The tests after `test_a_change_of_folder_before_hopsteps_import_travels` in `tests/runtime/test_task_state_folder.py`.
