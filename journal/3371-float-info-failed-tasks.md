# A global from `sys` failed tasks

Subject: Pickles, errors and a script's values

**Found by** a model tester. With `from sys import float_info` in a module, a task that read it raised `TypeError: cannot delete '__module__'`. So did `type({}.keys())` as a global.

**Cause.** No name leads to such a class, so it was sent by value, and the worker tried to rewrite Python's own.

**Fix.** The six objects of `sys` go by their names. Any other built-in class with no name is found again among the subclasses of `object`.

**Test.** "Python's own objects" in `tests/runtime/state_ordinary.txt`.
