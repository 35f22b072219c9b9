# Constants lost their identity

Subject: Module state

**Found by** two models, trying the [new state](345-a-process-serves-one-state.md). `mode is AUTO` turned false across modules, `math.nan in VALUES` too, and a module's `ArgumentParser` gave `help='==SUPPRESS=='`. 0.4.0 had this only for some.

**Cause.** Strings, floats, tuples and Decimals went by value, once for each module's section.

**Fix.** A value that is a global or a class attribute has a number, and a worker keeps one object for each number. A library's NaN, or its string that is no identifier, is the worker's library's own.
Keeping the worker's own wherever it is equal would have missed `config.MODE = modes.AUTO`. Sharing by section, as for containers, would import a module for each string that two happen to intern.

**Two neighbours.** A subclass of `tuple`, `int` or `str` went through its own `__new__` again; it is now made by its base's. And a new object that the program had put in both a list and a library's object became two, if the list came first. Changed library objects are now pickled first.

**Tests.** "constants that are told by identity", "constants with constructors" and "new object in a list and in a library's object", in `tests/runtime/test_task_state_modules.py`.
