# A repeated import still reached a server's rows

Subject: Module state

**Found by** models. An import ran its `DELETE` on a pool's thread, set a key in Redis, or dropped a view. An exit handler emptied a table. Each worker did so again, to the client's rows.

A fence at the system call cannot help here, as a query and a deletion are the same `send`. A model's trial that refused all sends refused 7 of 26 ordinary programs. So the check of statements grew instead.

| case | rule | why not otherwise |
|---|---|---|
| Other threads | A thread works for the import under way if it began during that one or an earlier one, and is no other task's | To count every thread would refuse a task's own writes beside a late import |
| Redis | The server says which commands write, by `COMMAND INFO`, once for each name. Pipelines and `redis.asyncio` count | A list of ours would miss modules' commands |
| `DROP VIEW` | It is refused on a server | `CREATE OR REPLACE VIEW` still passes, as PostgreSQL has no `IF NOT EXISTS` for views |
| An exit handler that the client has too | It never empties or drops a table. Any other change passes if tasks may have left work, or have used a server | See below |

**A wrong guess.** The exit's rule was first SQLite's: a statement passes if tasks may have left anything to save. But a cached function or an open connection in any module counts as that, since nothing shows what it holds. Three of six test programs still lost their rows, so emptying is now refused whatever is left. A handler that deletes all rows to write its own copy back therefore saves nothing in a worker, and the node's log says so.

**Two leads were real.** The reader of statements took `E'\''` for two strings, so it missed a `DELETE` after it. And a temporary table's name passed on every connection and after its `DROP`, where it names the real table. Such names are now kept by connection.

**Left.** A script in Redis, like a function on a server, has no flag. Nor has anything behind an access list that withholds `COMMAND`, or `RedisCluster`. A thread that a task started is never an import's, and one that outlives its import is not checked afterwards. An exit handler's `UPDATE`, or its `DELETE ... WHERE`, passes in nearly any worker.

**Tests.** `tests/runtime/test_task_state_servers.py`.
