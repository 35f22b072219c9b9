# Conditions on real values, without a fork

Subject: The tracer and breakpoints

**Problem.** The in-place evaluator ([32](32-looking-without-touching.md)) knew only the exact built-in types. A pydantic
field, a `Decimal`, a date, `isinstance` or `max` sent each hit to a forked copy, and a catch, which never forks production,
did not match and said nothing.

| option | verdict |
|---|---|
| Run the condition with Python's `eval`, as pdb does | A property or an `__eq__` could change the job. Not built. |
| One copy that serves many hits | Its memory is stale at the second hit. Not built. |
| Interpret properties and methods symbolically | Most of an interpreter, for what a fork already does. Not built. |
| **Trust a short list of library classes and functions, by identity** | Built. All else forks as before, and says so. |

A pydantic field was refused only because `BaseModel` has a `__getattr__`. That is never called for a stored attribute, so
the rule now looks at `__getattribute__` alone, which covers attrs classes and named tuples too. A class or function is trusted
only if it is the very object that its module exports, so a user's own `max` or `date` is not.

`benchmarks/conditions.py`, release builds, medians in µs. The host's 32 cores had a load of 55 to 77, so all are high.

| condition | 0.3.0, a hit | a hit, 3.11 | 3.14 | a catch, 3.11 | 3.14 |
|---|---|---|---|---|---|
| `number < 0` | 4.4 | 3.3 | 3.4 | 5.7 | 7.7 |
| `order.km > 500` | 17,810 | 5.4 | 4.7 | 11.4 | 8.4 |
| `order.price > Decimal('100')` | | 9.0 | 6.4 | 20.5 | 17.3 |
| `order.due < datetime.date(2020, 1, 1)` | | 7.8 | 6.9 | 22.1 | 16.1 |
| `weight > 5`, a numpy scalar | | 9.7 | 8.0 | 19.4 | 25.1 |
| `isinstance(order, dict)` | | 6.4 | 5.0 | 11.5 | 11.9 |
| `max(order.km, number) > 10_000` | | 10.9 | 6.4 | 24.5 | 7.9 |
| `any(leg > 500 for leg in order.legs)` | | 6.6 | 5.7 | 17.9 | 7.6 |
| a property, which still forks | | 19,728 | 11,730 | not judged | not judged |
| a logpoint of three such fields | | 17.1 | 12.0 | | |

The aim was 20 µs. Hits meet it. Four of the 16 catch figures miss it: a catch runs once a task, so probably on cold caches.
The run of 0.3.0 did not get past the third row, whose `Decimal` that function's globals lack. Timing a catch by the worker's CPU time
between tasks gave -21 to 70 µs, which is noise; it is now timed from the last argument's unpickling to the first line.

## What trusted code still changes

- `Decimal` arithmetic sets flags in the thread's context, and numpy's warns on overflow. Both follow context variables, so
  the evaluator moves into a copy of the context when it first meets such a value.
- The first plan was to turn numpy scalars into Python numbers. But `float32(0.1) == 0.1` is true, and false after `.item()`.
- Comparing datetimes calls their zones, and an enum may define operators. Each is checked.
- `isinstance` against an abstract class fills its caches, and can call the `__subclasshook__` of a user's subclass. That is accepted.

## Names that the frame lacks

A script's function travels with only the globals that it uses. So `Decimal("100")` or `Status.HELD` was a `NameError` in a
file that plainly imports both. Conditions now fall back on a few standard names and on the script's classes. The prompt does
not, as `import` works there, and `p date` on an unset variable should say so.

## Stored fields were not the only trap

On Python 3.11 any breakpoint made `ndarray.resize` raise. The guess was a reference in the tracer. It is CPython's: on a traced
thread, each call of a compiled method goes through a temporary bound method, which holds the array.

| option | verdict |
|---|---|
| Trace only frames that have breakpoints | It would still raise in those, and under `next`. |
| Lend the reference back from a profile function | A task that calls `sys.setprofile` meanwhile would free a live object. |
| **Give that one descriptor a copy of its class**, which CPython's exact check then misses | Built. It is the only method that we know to count its object's references. |

Looking for more of the kind found one of our own: a step held its frame, so `next` on a `yield` kept a dropped generator's
variables alive. A step now knows its frame by address. A forked evaluation likewise lets go of the variables at the fork.
