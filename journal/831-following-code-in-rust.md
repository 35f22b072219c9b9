# Following a task's code in Rust

Subject: Module state

## The problem

The first build of [the rule](830-one-rule-for-module-state.md) followed code in 1,750 lines of Python; commit 1ac9ba7a has them. Small programs hid its cost. To see it, real packages were copied into a script's folder, so that they count as the program's own.

## Measurements

Each figure is the client thread's CPU time for a launch, in seconds: the first, and then two that follow a change. They are single runs on a host with a load of over 100. The new code ran as a development build.

| own package | 0.5.0 | the walk in Python | ported as it was | with bounds | one walk, with bounds |
|---|---|---|---|---|---|
| PyYAML | 0.5, 0.1, 0.2 | 7.2, 3.6, 5.4 | 0.9, 0.2, 0.4 | 0.5, 0.2, 0.2 | 0.08 |
| Django's templates | 5.8, 6.1, 2.7 | not run | over 70 | 7.4, 7.4, 4.2 | 0.8 to 1.3 |
| SQLAlchemy | 15, 17, 5.7 | over 60 | over 70 | 30 for the first | 5 to 8 |

SQLAlchemy's task fails with the same `TypeError` on 0.5.0 and now. That was not traced.

The port also merges a function's calls past the first eight, unless they are given different objects of the imports'. That was enough for PyYAML, and not for the larger two. Two more steps were:

| step | one walk of Django | of SQLAlchemy |
|---|---|---|
| The port | 7.2 | over 70 |
| A value keeps 12 new objects and constants. A call with over 8 possible callees is followed once for each set of the imports' objects | 1.7 to 2.8 | over 70 |
| `getattr` with a computed name is looked into only where its result is called | 0.6 to 2.0 | 5 to 8 |

The second step showed a false `StateError`: by way of calls that only a method's name suggested, each of Django's lazy set-ups seemed to read `sys.argv`. The search for harm now follows only sure calls, frame by frame.

## What is left

The walk reads the client's objects, so it runs again for each function after each change, and twice at a first launch. It is a tenth to a half of such a launch. To keep its result would need a watch on all that it has read.
A launch with nothing changed runs no walk, and none of hopstep's Python unless a counter travels with it.
