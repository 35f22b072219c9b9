# beartype's wrappers raised, and pyparsing gave stray tokens

Subject: Module state

**Found by** a model, testing from outside.

| how it showed | on 0.4.0 | cause | fix |
|---|---|---|---|
| A module's function with `@beartype` and a quoted annotation raised in every task | worked | Its wrapper has a default that is named by the address of a class. The worker got the client's defaults, and found no class at that path | Such a wrapper keeps the worker's own code and defaults |
| Once the client had parsed with a module's grammar, each `Optional` that did not match gave a token | the same | The task's copy of the grammar had a copy of a marker that a library's class keeps, and compares by `is` | A library's empty object goes by name if a class in the module of its type keeps it |

**A wrong guess.** beartype's class was taken for a library's. It has the program's `__module__`, so the first fix passed it by.

Looking through every class of every library for markers was not tried, as each new state would pay for it. So a bare `object()` in a library's class is still copied.

**Test.** `test_tasks_use_a_library_as_plain_calls_do`.
