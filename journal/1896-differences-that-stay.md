# Differences from the plain call that were tried again, and stay

Subject: Module state

The programs and the verdicts are model-made.

| difference | what was built | what it showed |
|---|---|---|
| A result holds a stand-in | A global's stand-in raised as it was pickled | A task that only passes the value along failed, which the manual allows and a test checks. Only `type`, `isinstance` and `repr` are silent today |
| A global that is read through `__globals__` | Stand-ins in the module's dict, in programs that mention that name | The read raised. So did another module's harmless `from m import RATE`. To send the value would send secrets that no task names. An exit handler's global is the same |
| Equal closures share what a library writes | A number for each closure with a mutable variable | It was right. But 50 launches of a closure that only reads a list of 200,000 took 1.9 s for 0.7, and 74 MiB more (one run each), as nodes keep each pickle. A closure over a model would fill them |
| An edited script does not know its classes in a saved result | Matching by name alone | The saved quote's total became 4, for the 6 that it was saved with. One class cannot both equal the new one and behave as the old |

| difference | why no rule can be right |
|---|---|
| A patch with no pickle raises | A wrapper that only traces and one that changes the answer can both hold an open file. To drop it is wrong for the second, and the error is only needless for the first |
| A switch with no arguments | `if not done: library.call(); done = True` is also the usual lazy set-up. To send the flag skips that, and to raise refuses it |

**Not tried again:** a cache that has read a library's option ([1010](1010-a-repeated-set-up-at-its-effect.md)), a late import beside a thread and a late finaliser ([1012](1012-ids-threads-and-closures.md)), [a computed seed](1570-workers-drew-alike-from-a-random-seed.md), the script's copies, and a counter's ids in a database, which now has a test.

## A large package as the program's own

With SQLAlchemy, the first launch took 81 s, in a development build on an overloaded machine. With sympy none came within 19 minutes. All of that is in `find_own`, and no function has over 8% of a profile, so there is no one fault to mend. A limit on the walk would also refuse programs that are only slow. Install such a package, or use `module_state="fresh"`.
