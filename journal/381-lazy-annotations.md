# Lazy annotations and `type` statements

Subject: Pickles, errors and a script's values

**Found by** a model, writing programs as one would for Python 3.12 and 3.14.

| what showed | cause | fix |
|---|---|---|
| On 3.14 a script's classes had no annotations in a task, so pydantic validated `{"km": "12"}` against a `TypedDict` as `{}` | They are made on demand by a function, which cloudpickle drops | They are evaluated as the class is pickled |
| A function whose annotation is imported only for type checkers could not be launched | `inspect.signature` and cloudpickle both evaluate it | Both take such a name as a forward reference. A twin of the function is pickled, so that the program's own is not changed |
| `type Km = int` in a script failed the task | An alias pickles as a name in `__main__` | It goes by value. The value is set afterwards, as it may hold the alias |

A forward reference holds the namespace that it is from, so pickling one would have sent the whole script, locks and all. It goes as its text.

A generic alias that refers to itself still cannot be pickled, and says so: only a `type` statement makes a lazy alias, and that cannot be given existing type variables.

**Tests.** `test_lazy_annotations_travel` and `test_a_scripts_type_statements_travel`. They skip on older Pythons.
