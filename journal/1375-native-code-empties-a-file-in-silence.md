# An import's native code emptied the client's file in silence

Subject: Code, files and packages

**Found by** a model. Python hears nothing of C's `fopen(path, "w")`, or of a command that finds the file by itself. **The rows are still lost.** In the commonest case the task now raises.

| option | verdict |
|---|---|
| Landlock on a spare thread | In a model's trial it prevented the loss. But imports would leave the main thread, which breaks `signal.signal` and SQLite's connections. Not built |
| `stat` all the client's files around each import | A client that rewrites a status file while a worker starts would fail tasks now and then. Not built |
| **`stat` only the files that something unseen had made** | Built |

The client notes a file that it is about to write for the first time, if it has changed between `import hopstep` and the first launch. Python did not do that, so native code or a subprocess did. Up to 16 such paths go to workers, which raise if one has shrunk during an import.

**Left.** A lazy set-up, an import that comes before hopstep's, a longer rewrite and a removal are not seen. If the client itself shortens such a file just then, the error is needless.

**Tests.** `test_an_unfenced_import_that_empties_the_clients_file_raises`, and `test_an_imports_native_code_leaves_the_clients_rows`, which is expected to fail.
