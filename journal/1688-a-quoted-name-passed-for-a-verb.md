# A quoted name passed for a verb

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs.

**How it showed.** An import's `select name, "delete" from rights` gave every task `StateError`.

**Cause.** Names lost their quotes before the search for verbs.

**Fix.** A quoted keyword gets a suffix. Brackets count as quotes.

**Tests.** `tests/runtime/test_task_state_tables.py`.
