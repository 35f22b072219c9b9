# `mimetypes.add_type` stayed at home

Subject: Module state

**Found by** a model that compared tasks with plain calls.

**Cause.** The table is inside the library.

**Fix.** It is one of the known options. A program that mentions `add_type` sends its whole table, with its machine's entries.

**Test.** "library's own state", in `tests/runtime/test_task_state_limits.py`.
