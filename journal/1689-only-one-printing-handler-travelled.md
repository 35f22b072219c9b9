# Only one printing handler travelled

Subject: Code, files and packages

**Found by** a model that tested the client with ordinary programs.

**How it showed.** With INFO to stdout by a filter, and warnings to stderr, tasks' errors were printed nowhere.

**Cause.** One handler stood for all, which was harmless until its filters began to travel.

**Fix.** Each handler of stdout or stderr has its own stand-in, which is silent once the worker has its twin. The same tester saw a silent stand-in run its filters a second time. That had gone with the change that sends records to the client, and now has a test.

**Tests.** `tests/runtime/test_task_state_logs.py`.
