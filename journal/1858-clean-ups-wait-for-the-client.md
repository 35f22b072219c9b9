# A clean-up removed tasks' files while the client ran

Subject: Code, files and packages

**Found by** a model, as what [1682](1682-a-worker-cleaned-up-before-the-client-had-read.md) left: a handler that a task registers, and one that goes by a name or a pattern.

**Cause.** The plain program's handlers run at its end. A worker's run at the worker's.

| option | verdict |
|---|---|
| Pass over the removal | [Tried before](1693-the-new-rules-disturbed-right-programs.md): nobody removes the files |
| Keep the worker until the client ends | Each task with `max_calls=1` would keep a process. Not built |
| Remove it, and put it back afterwards | The client reads just as that worker ends. Not built |
| **Leave the removal to the client's exit** | Built |

The worker appends each path and version to a file in the client's memory. The client seals that as it exits, and removes those that are unchanged. A worker that finds it sealed, or finds no client, removes them itself. So nothing is removed that was not removed before.

A handler may rely on its removal: it makes the folder anew, or lists what is left. So any later audited use of such a path, and any command, first carries the removal out. Nothing waits once a handler has run a command or opened a database, as that may have merged the file. Nor does a file that is empty, or is short and looks like a lock.

**Cost.** The files stay for as long as the client, and for good if it is killed, as with plain calls. A later worker's `os.mkdir` of such a folder now fails, as a concurrent worker's always did.

**Left.** What `tempfile` makes goes at once, or each worker's scratch folder would stay under a client that runs for weeks. A worker on another machine has no way to the client once its tasks have ended. That needs a message through the nodes, which was not built. It does know a shared disk by the script's inode, size and date, and there leaves to the client the folder that an import's handler would remove.

**Tests.** `test_a_clean_up_waits_for_the_clients_end` and the three after it.

**Undone** in [1873](1873-the-new-guards-disturbed-right-programs.md), but for the shared disk.
