# A log format came without its filter

Subject: Module state

**Found by** a model, testing from outside; 0.4.0 has it too. With `%(run)s` in the client's format, each record of a task was lost, and a traceback was printed in its place.

**Cause.** The handler's format travelled, and the filter that supplies the field did not.

**Fix.** If a format has fields of its own, the handler's filters and the formatter's defaults travel. A field that still has no value is a dash: a filter may not pickle, or may need the client's web request. Its failure must not fail the task.

**Test.** "filter that gives a format its field", in `tests/runtime/test_task_state_reach.py`.
