# An import removed a file that was still empty

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs.

**How it showed.** An import removed old output. The client had opened the new file, with its rows still buffered, and the whole run's output went to an unlinked file.

**Cause.** A size of 0 was taken to mean that nothing could be lost. That is true of emptying, and not of removing or replacing.

**Fix.** Size no longer excuses a removal. The exception is an empty file that the worker's own import or set-up has just opened to write, and the client does not have open: a lock, or a test of the folder. A file that the client has open is not replaced even by an equal one.

**Tests.** `tests/runtime/test_task_state_rows.py`.
