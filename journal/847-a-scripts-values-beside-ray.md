# A script's values: right, an error, or Ray's

Subject: Pickles, errors and a script's values

**The problem.** A dozen known issues were about a script's classes, closures, generators and finalisers. Each had to end as the plain call's answer, an error, or Ray's answer. The programs marked * were run on Ray 2.61.0 with one CPU.

| difference | outcome |
|---|---|
| An older ref has its class's old container* | Ray's answer |
| A result's method has its own globals,* with what its task loaded* | Ray's answer |
| The client's `hash()` of a string* | Ray's answer |
| A seeded or stored generator repeats its numbers* | Ray's answer |
| A changed copy is finalised* | Ray's answer |
| mpmath's `mp`, a marshmallow schema, a cachetools function* | An error, in Ray too |
| A changed entry of the script's cache | `StateError`, by the rule for module state |
| An older result had a new number beside an old table, or lost a count | **Nobody's answer.** Now `StateError` |
| Equal closures shared what they wrote* | **Ray is right.** Mended where the write is in the closure's own code |
| A preloaded library had the fork server's pid | Mended for a global: that library is not preloaded |
| A finaliser hung the first launch ([718](718-a-finaliser-hangs-the-first-launch.md)) | Mended: the collector waits while hopstep first imports its own modules, and no cell is locked across an import |

**The mixture.** To stop renewing numbers ([544](544-an-older-results-constants.md)) would give Ray's answer, but would change right programs in silence. To watch every table would keep the tables alive.
So the client keeps a digest of data of up to 2,000 parts, and compares it only once a number has changed. Larger data is taken to have changed. The digest can only raise.

**Closures.** To number every closure would upload a large table for each launch ([534](534-equal-closures-of-a-task.md)). One is now numbered if its code stores into its own variables. `fill(table)` hides the write, and stays a known issue.

**Also still open:** the client's late `__del__` ([526](526-a-late-finaliser.md)), and a ref inside a native object. Nothing new was tried for either.
