# Preloading for code that sets variables

Subject: Workers and their processes

**Problem.** One `load_dotenv()` or `os.environ.setdefault` in a shipped module turned preloading off, as a library may read the variable while it is imported. Each worker then imported pandas itself, and a session's start cost 3.6 core-seconds in place of 0.18.

Reading the rule also showed a wrong answer. A variable that the *script* set did not count, though it travels. So a cold worker's library saw it, and a preloaded one did not.

## Options

| option | verdict |
|---|---|
| A server for each whole environment, as the client describes it | Sound, but any variable that differs between runs or engineers costs an import on every node. `PYTEST_CURRENT_TEST` and a personal key are such. Not built. |
| The client works out which variables its libraries read | It sees only the imports that follow hopstep's, and cannot know the node's `.env`. Not built. |
| The node asks a server about each name before it forks | It needs the client's prediction too, and one more kind of wait. Not built. |
| **The worker checks each write against what its server's imports may have read** | Chosen. |

A server notes each variable that Python code reads during its imports. Native reads cannot be watched, so it keeps the words in capitals from the `.rodata` of each library that the imports have loaded. A name with small letters always counts.

A worker's `os.putenv` compares the name with both. If it may have been read, and the value differs, the worker [gives way](1071-one-import-and-no-second.md) before the write. The node remembers that variable for the version, and starts servers that import under it. They set it only while they import, and only versions with the same value fork from them. So a variable that no library reads never reaches a server.

A version that gives one variable two values, as in "set, import, delete", is not preloaded.

## What the worker cannot mend

Once a task has been called, its worker cannot give way. So the client still reads the text. If a function sets variables, or a module that only a function imports does, then only the modules named by top-level imports are preloaded. A plain call would have imported those before the write too.

- A native library that builds a variable's name from parts is not seen to read it.
- A library that one module imports at its top, and that a function imports after setting a variable, is now preloaded. In 0.5.0 a fresh worker that ran only that function saw the variable.

## Also found

A library that was unsafe under one environment was barred under all. One task with `num_cpus=2` thus kept numpy out of every later server, as OpenBLAS starts threads there. The list is now kept for each environment.

**Tests.** `tests/runtime/test_preloading.py`.
