# mpmath, a class that bounds itself, and a random key

Subject: Module state

**Found by** a model, testing from outside. All were reproduced.

| report | cause | outcome |
|---|---|---|
| A script's task cannot use `import mpmath`, nor could it in 0.4.0 | Its module has a class of its own, and cloudpickle knows only plain modules | Such a module goes by its name, [as in a module's state](514-a-module-with-a-class-of-its-own.md) |
| The same after `from mpmath import mp` | The object goes by value, and cannot be loaded | Open, and not tried. To send a library's objects by name would lose the client's changes to all that go by value today |
| A script's marshmallow schema or cachetools function fails its task, as in 0.4.0 | The schema's copy has another `missing` marker, and the function goes by its name in the script | Open, and not tried. Both work in a module |
| `class Tree[T: Tree]` cannot be sent | The class needs its parameter, which needed the class | Such a bound is set afterwards, as an alias's value is |
| A `Fernet` or `hashlib` object from an import has another key in a task, as in 0.4.0 | It cannot be pickled, so it is the worker's own | Open, and not tried. To refuse it if chance went into it would also refuse each connection with a random name |

**Tests.** "library whose module has a class of its own" and `test_a_scripts_class_can_bound_its_own_parameter`. The open ones are in `tests/known_issues/test_known_set_ups.py`.
