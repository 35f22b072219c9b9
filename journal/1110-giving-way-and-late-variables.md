# A worker gave way in mid-work, and a library saw a later variable

Subject: Workers and their processes

[An outside check](1091-state-checked-a-third-time.md) found both.

## Giving way

**Problem.** A worker that had called no task was killed at any slow import. A set-up hook that imported between two writes left half a file, which the next worker trusted. 0.5.0 never killed such a worker.

| option | verdict |
|---|---|
| Never give way | Every node imports each library twice again. Not built. |
| Give way until an audit hook hears of an effect | It misses native drivers, and such a hook cannot be removed, so every task would pay. Not built. |
| Raise an exception in place of the kill | `with` would close the file, which is still half written. Not built. |
| **Give way only if the code under way has done nothing but import** | Chosen. |

When it is asked, the worker looks at every thread's frames. Each of the program's must be a module's own statements, with no call, decorator or `with` on or above its line. Eight names that change only the process are excepted, such as `os.environ` and `load_dotenv`. A needless refusal costs one more import, as in 0.5.0, so the list is short.

Giving way for a *variable* cannot be refused, as the worker has a library that was imported under another value. Nor is it free to put off, as the statements that follow would use that library. So it is put off only in a set-up hook, or once the program's code has had an effect that the guard on files hears of: a file written, moved or removed, a folder, a connection, a subprocess or SQLite. The worker then loads its task to the end, flushes its files, and goes before it calls or launches anything. Such an effect also rules out giving way for a slow import.
A module that writes by native code alone, and then sets such a variable, is still ended there, and run again from its start.

## Late variables

**Problem.** A worker sets the client's variables first, so `import zoneinfo` followed by `os.environ["PYTHONTZPATH"] = ...` gave tasks a path that the client did not have.

The client now notes the environment under which each import began. It sends a hash of eight bytes for each module that found other values than tasks will. A worker puts those values back while it imports that module. Names of top-level packages would have been smaller, but `import matplotlib`, a variable and `import matplotlib.pyplot` is a usual order.

A fork server now credits each read to the innermost import. So a variable that was set after its readers' imports needs no server of its own. If two readers need different values, each worker imports for itself.

- A variable that a library's own import sets is left out, as scikit-learn's are. Its first module would otherwise need one value and its later ones another.
- Modules that came before `import hopstep` are taken to have found what was there then.
- Nothing is taken away while the worker has another Python thread, which might read the variable meanwhile.

**Tests.** `tests/runtime/test_preloading.py`.
