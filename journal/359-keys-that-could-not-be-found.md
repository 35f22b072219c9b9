# Keys that could not be found

Subject: Module state

**Found by** two models, trying the new state. Look-ups missed in silence, or every task of the module failed.

- **A graph whose nodes hash by name.** In a cycle, a key is hashed before it has its attributes. Such a container is now written again when its section has been loaded.
- **An object that keeps its hash in an attribute** had the client's, and a string's differs in each process. 0.4.0 kept the worker's own object.

| option | verdict |
|---|---|
| Keep the worker's attribute, if the rest of its object is equal | Built first. It failed at once: no path leads to a key, and a key that the client added has no twin |
| Give workers the client's hash seed | [A process cannot read its own](385-one-hash-seed.md) |
| **Find the module's call of `hash` that gives the client's number, and make it again in the worker** | Chosen. The client checks the call before it sends it |

An attribute named `_hash` first shadowed `hash` in that call.

**What is left.** A hash that no such call gives again, and an `id()` as a key. Translating addresses would change a number that a program only uses as a name.

**Tests.** "graph of" and "keys that keep their hash", in `tests/runtime/test_task_state_modules.py`.
