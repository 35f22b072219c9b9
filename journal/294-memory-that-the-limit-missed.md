# Memory that `--memory` missed

Subject: Memory

**Found by** models, testing 0.4.0 from outside. Each took plain use.

| what escaped | cause | fix |
|---|---|---|
| A task's pool, at 2 GiB under 256 MiB | Only workers' own pids were measured | A worker's size includes all its descendants. |
| A leak beside 400 waiting tasks, by gigabytes | Each look walked every worker's page tables, and the pause between looks was 20 times that | A look reads the cheap resident sizes, and adds each one's change to its last exact size. Exact sizes get 20 ms a look, those that changed most first. The pause is a second at most. |
| Results for a stopped client | The node went on making them | A lane starts nothing while 64 MiB wait for its next task's owner. |
| Over 100 fork servers, one for each `env_vars` | One ended only when another began | Unused plain servers past eight end at once. |

And a task within its `memory=` was ended for another client's tasks of 50 MiB, as only workers of 64 MiB could be chosen. A small one that is over its share now goes first.

Ending unused servers that have libraries too was rejected: one that had just finished its imports would be ended before its first worker, again and again.

**Left.** The node's own heap and its fork servers are not counted, so values under 256 KiB escape. So do threads that outlive their task.

**Tests.** `tests/runtime/test_task_resources.py`. The leak beside waiters has no test of its own yet; its script needs 400 processes with pandas.
