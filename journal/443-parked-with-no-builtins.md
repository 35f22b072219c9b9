# Expressions failed on a thread that had parked in generated code

Subject: Looking at values

**Found by** a model, testing 0.4.0, after a `follow` that landed in the read of a future.

**Cause.** A thread that is paused from outside parks at its next line. That was in a `namedtuple`'s generated `__new__`, which has no builtins, so nothing could be imported on top of it.

**Fix.** The thread leaves such code first, as it does the standard library.

**Test.** `test_expressions_work_when_a_paused_thread_goes_on_into_generated_code`.
