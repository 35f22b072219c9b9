# Module state, checked again

Subject: Module state

Only their author had checked [the last fixes](835-what-the-rule-left-silent.md), which raise in more places. A model that wrote none of them repeated [the outside check](910-an-outside-check-of-module-state.md) and wrote new programs. The finds are model-made. All of it ran once, on Python 3.11, with a debug build on a busy host. Ray was not run.

## The same check

| programs | as the plain call | `StateError`, and its `share` works | other `StateError` | different, with no error |
|---|---|---|---|---|
| 99 | 27 | 45 | 17 | 10 |

The 27 and the 10 are the author's counts too. Of the ten, three print `explain`, one asks for `per_worker`, two are known issues, and the rule allows four. Of the 17, twelve are about files, four about a value that cannot be pickled, and one refuses to send a `per_worker` token.

The fault run had a new seed, 911, and shared four cores with those programs. It made 6,300 calls, 280 of them saved jobs, with 70 states. Workers were killed 4 times and nodes 7 times, and a node was frozen once. No answer was wrong, no call failed and no row was lost.

## New programs

24 ordinary programs had lazy connections, caches, log files and settings that change after a set-up. 21 gave the plain call's answer. The check for a stale cache raised for none.

| program | outcome | on 0.5.0 |
|---|---|---|
| `if not logger.handlers:` adds a `FileHandler` | The file lacks the tasks' records, with no error | The same |
| A cached set-up unpacks into `mkdtemp()`, and removes that | A needless `StateError` | Right |
| A lazy connection inserts a version row, and catches `IntegrityError` | A needless `StateError`. The `share` that it names fails, as a connection cannot be pickled | Right |

`per_worker` makes the last two right. All three are now known issues.

Six more programs narrowed the first. A worker gets a handler that stands in for the client's, so the program's own set-up takes the logger for configured. `logging.basicConfig(filename=...)` does nothing for the same reason. Both also happen at an import. The records come back as printing. The file is right if only tasks run the set-up, or if the program guards it with a flag of its own.
