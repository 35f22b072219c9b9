# Modules that refused every launch

Subject: Module state

**Found by** a model, testing the new state from outside. All of these ran on 0.4.0.

| module | cause | fix |
|---|---|---|
| `declarative_base()`, a `ctypes.Structure`, boto3's exception classes | A class that a library makes has no name to go by, so it was copied | It has a path, and is the worker's own. Only the names of a library's bases travel |
| Hundreds of linked objects that no path leads to | A plain pickle overflowed the stack | After an overflow the snapshot starts again, with each object a node that can wait its turn |
| `mock.patch` of a function | Asking a mock's class for `__hash__` makes another mock. With `autospec`, the name led to the real function | What a mock has been set to give travels. A new function goes by value, whatever its name |
| 300 MB of `bytes` | Only dicts, lists and sets counted as large | Strings, bytes and tuples do too |
| A large dict made from a set, or random weights | The worker's differed, which raises | If the statements behind a global use a set, chance, the time or the environment, it is sent, up to 96 MiB in all |
| A connection with a flag, a pool with a count | The connection stayed at home, and its flag travelled | What the code sets beside it stays too |

**The rule behind them.** Any global that spoils its section now gives way to a value that raises, and the snapshot starts again. So only tasks that use it fail.

Retrying a task with the large table sent would be exact, but a saved job has no client to ask.

**Cost.** Such a table travels with each state.

**Tests.** "classes that libraries make", "long chain from the client", "mock with autospec", "large values" and "flag and count of a connection", in `tests/runtime/test_task_state_modules.py`.
