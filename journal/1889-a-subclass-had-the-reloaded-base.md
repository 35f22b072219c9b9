# A subclass had the reloaded base only in tasks

Subject: Module state

**Found by** a model ([1307](1307-a-check-of-which-code-reaches-a-task.md)). Its methods differed, and an `except` for the old base caught nothing.

**Cause.** A worker makes each class from the newest text. The old base did travel, by value, and was not used.

**Fix.** The worker puts it in `__bases__`, or the class raises `StateError` if Python refuses that.

**Left.** A base with a metaclass other than `ABCMeta`. A library such as pydantic has built the subclass from the new one, and to raise would refuse every reload that left the base as it was.

**Tests.** `test_a_reload_leaves_another_modules_class_its_old_base`. `test_a_reload_leaves_any_class_its_old_base` is expected to fail.
