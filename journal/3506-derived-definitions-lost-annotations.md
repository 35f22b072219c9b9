# Derived definitions lost the script's annotations

Subject: Pickles, errors and a script's values

**Found by** a model tester, on Python 3.14. A task's subclass of the script's `TypedDict` lacked the inherited keys, and a `functools.wraps` wrapper had no annotations.

**Cause.** Both read `__annotate__`. Copies had only `__annotations__`, and to set that removes the other.

**Fix.** A copy gets an `__annotate__` that gives the annotations which came with it. The reader adds that, as a changed pickle would make older records seem to differ. So a function that a task passes on to a child still lacks it.

**Test.** `test_what_a_task_derives_or_wraps_keeps_the_scripts_annotations`, which shows it only on 3.14.
