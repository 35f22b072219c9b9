# Audit lines could be dropped or forged, and the log had no bound

Subject: Operating and security

**Found by** models, testing 0.4.0 from outside.

| what showed | cause | fix |
|---|---|---|
| With `HOPSTEP_LOG=hopstep_node=debug`, attaches and crashes left the log | The variable replaced the default filter | A line is kept if either filter wants it |
| A line break in a function's name made a line of its own in `node.log`, and a row in `jobs` | `printable` keeps line breaks | The line quotes the text, and a table's cell has one line |
| A subprocess's 200 MB of output stayed beside the store | The log was set aside only at a start | A thread looks each second |

Mending the second and third showed that `node.log` cannot be the audit record. Workers and their subprocesses have it as their standard error, so they can write any line. And once it is cut while
the node runs, a chatty task displaces every audit line. So these also go to `audit.log`, which only the node has open, and which is never cut.

The log is copied and truncated, not renamed, since those processes would go on writing to the renamed file. A line that is written between the two steps is lost, and a fast writer passes the
limit for up to a second.

**Tests.** `tests/cluster/test_logs.py`.
