# An escape in a URI hid the database

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs.

**How it showed.** An import's `DELETE` ran unchecked through a URI with `%20`.

**Cause.** The path was cut out of the URI and not decoded, so no shared file was found.

**Fix.** `urllib` parses it.

**Tests.** `tests/runtime/test_task_state_rows.py`.
