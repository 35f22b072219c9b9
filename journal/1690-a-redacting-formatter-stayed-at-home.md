# A redacting formatter stayed at home

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs.

**How it showed.** Tasks printed a secret that the script's `Formatter` subclass would have hidden.

**Cause.** Only a plain formatter's format was sent.

**Fix.** Any other is pickled, and is also given to the twin that an import makes. If it has no pickle, or raises in a stand-in, the record goes to the client's handler.

**Tests.** `tests/runtime/test_task_state_logs.py`.
