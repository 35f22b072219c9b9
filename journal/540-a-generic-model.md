# `Page[int]` was another class in a task

Subject: Pickles, errors and a script's values

**Found by** a model, trying ordinary programs on 0.5.0. 0.4.0 has it. For a generic pydantic model, `isinstance(page, Page[int])` was false for an argument.

**Cause.** pydantic makes a class for each subscript and keeps it in a cache. That class has no name to import, so it went by value, and the copy was not in the worker's cache.

**Fix.** Its pickle also has the origin and the parameters, and the reader subscribes its own `Page`. If one of them is still empty, as in a cycle, or that raises, the class is copied as before.

To pickle only the subscript would be shorter, but the pickler cannot tell which classes the reader will have filled by then. To enter the copy in the cache needs pydantic's private names.

**What is left.** In a cycle, such as a parameter whose method names a global `Page[Stop]`, the copy still differs from a new subscript. So does one on which the program has set an attribute. At first that attribute was lost, which a model found in testing the change; such a class is now copied as before.

**Test.** `test_a_generic_model_is_one_class_for_its_parameters`.
