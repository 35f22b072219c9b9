# A library's change to a cached object was dropped

Subject: Module state

**Found by** [a model's outside check](910-an-outside-check-of-module-state.md). After `if config().read(path)`, or a parser that fills `settings()`, tasks had their own untouched object, with no error. 0.5.0 was right. A passing test asserted the wrong answer.

**Cause.** The conflict check reads the program's code, and [no reading tells that call from `model().predict(x)`](835-what-the-rule-left-silent.md).

**Fix.** The values are compared, as that entry proposed. The client sends three bytes of a digest. As a task ends, a worker whose set-up has run compares its own, and raises `StateError` if that differs.
It had been declined for its needless errors, so it is narrow:

- Only code that no task runs has given the object to a library, or called a method that no task calls.
- Of the program's own object, only the small data that the task reads is compared. A pid beside the settings does not raise.
- Of a library's objects, only mappings are compared. At first all were, and a cached `Random` and an `HTMLParser` raised.
- Anything over 64 KiB is left out, and so is an object that the task writes.

| option, not built | why not |
|---|---|
| A digest as the client's set-up ends | A cached function's call could be hooked, but not the end of a branch |
| Following the library's code to see whether it writes | pandas writes its caches in nearly every method |

**Limits.** The error comes after the task's effects. A cache with arguments is not compared, nor is anything in a program that mentions one of its `env_vars`.

**Tests.** The first two cases in `tests/runtime/state_differences.txt`, and two in `test_task_state_effects.py` that had asserted the wrong answer.
