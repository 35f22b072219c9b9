# A task used another version of a package in silence

Subject: Code, files and packages

**The problem.** A model found that a function gave 250 with pandas 2 in the client, and 300 with pandas 3 on the nodes. Only Python's version was compared.

The client now reads the version of each package that its code names, once, from the names of the `.dist-info` folders. The list follows the bundle behind a mark, so older bundles read as having none. A new worker compares it with one listing of `site-packages`. If all match, a task pays for one test of a flag.

| what fails a task | verdict |
|---|---|
| Any package that the program names | A plotting library that only the script uses would fail every task. Reasoned, not built |
| Those that its function can reach, by reading | It misses a data frame that comes as an argument. Reasoned, not built |
| **Those that it really imports** | Built. The worker refuses the import, and hides what its fork server had loaded |

A task that is refused before its call is declined, and its owner tries another node. One that has begun is retried free, unless it may run only once. So the function's own imports are checked before the call.
The first version did that only for a package of another version, and a test with `max_retries=0` failed when it met a node with none.
A module may catch the refusal and take another way. The task fails all the same, and its worker leaves.

**Preferring nodes.** Nodes could announce their packages, but the lists are long and go stale. Instead an owner remembers for 60 s which nodes a function has found unfit. With one fit node of six, a test holds 40 tasks to at most 45 starts.
That memory only orders the nodes, as two calls of one function may need different packages. Once all are unfit, a task tries three and fails on the fourth.

The last node's error is an ordinary exception, so no stored format has changed.

**Not measured:** a large mixed cluster. Tasks that avoid a node skip their owner's backlog, as tasks of several slots do.
