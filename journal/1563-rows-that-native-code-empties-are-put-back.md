# Rows that an import's native code empties are put back

Subject: Code, files and packages

**Found by** a model. [1375](1375-native-code-empties-a-file-in-silence.md) made the task raise, but the rows were gone.

**Cause.** Python hears nothing of C's `fopen(path, "w")`.

**Fix.** The worker reads those few files before an import, up to 16 MiB each. If one has shrunk to a start of what it held, the rest is written back. The old contents are also kept beside it, as a second worker may have read it while it was empty. The task still raises.

**Left.** Rows that were added during the import, and all that 1375 does not see. If the client itself empties such a file just then, its rows come back.

**Test.** `test_an_unfenced_import_that_empties_the_clients_file_raises`.
