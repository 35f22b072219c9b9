# A worker's own ids and folders differed in silence

Subject: Module state

**Found by** models' outside checks. The client took id 1 from a counter, and its task gave out 1 again. So with `IDS[word] = len(IDS)`. The client put a file in a cached `mkdtemp()`, and its task listed an empty folder. The client called `carrier("dhl", rate=7)` on a get-or-create table, and its task had the default rate. 0.5.0 was right in each.

**Cause.** The client had changed those places only by running the task's own code, which counted as a lazy set-up.

**Fix.** Each now raises `StateError`, and `share` gives the plain call's answer. Sending the value by itself was not built: a count may be a set-up's flag, and several workers would still repeat each other's ids.

| raises | still runs |
|---|---|
| A counter's value is a part of the task's result | A count of calls, or one that is only given to a library |
| A table stores its own length | A memo |
| Code that no task runs uses the cached folder | A folder for scratch work |
| An entry holds a constant that only the client passed | An argument that the memo does not keep, such as a timeout |

The first three are told by their code, so other spellings are missed. The values cannot tell them from a set-up, as both have changed since the import.

**A wrong turn.** At first any function that returned its counter raised. So did a choice of hosts in turn, and a log's request ids.

**Still open.** An id that only goes into a database is still repeated. A switch with no arguments is the same as a lazy set-up in both code and value. A cached logger's getter sets its level again. Those and the other silent differences that passing tests had asserted are now strict expected failures.

**Tests.** `tests/runtime/state_differences.txt`, and "id counter" in `state_rule.txt`.
