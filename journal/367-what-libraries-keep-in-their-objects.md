# What libraries keep in their objects

Subject: Module state

**Found by** a model, testing the new state with real libraries.

- **A function under pydantic's `validate_call` failed from the second state on.** Pickling gives an object the `__dict__` that it had done without, which looked like the program's change. So a copy was demanded, and that cannot be loaded.
  The digest now makes that dict first.
- **A model with a forward reference had another JSON schema.** pydantic names a class by its address, so the worker's rebuild met two names for one class. A string that ends in the address of one of the program's classes now gets the worker's.
  Keeping the worker's schema would have lost defaults that came from the client's environment.
- **A `Mock` in a library's module did not travel**, as it was taken for that library's own global, and went by name.
- **Each launch took a second with 15 SQLAlchemy models**, as on 0.4.0: 150 objects each led to the whole registry, and each had its own digest. A digest now stops where it enters a large graph that is watched already.
  The first attempt only spared objects that lay *inside* such a graph, and spared none of these, which lead into it.

**Tests.** "function that pydantic checks", "model with a forward reference", "mock in a library" and "change in a large graph", in `tests/runtime/test_task_state_modules.py`.
