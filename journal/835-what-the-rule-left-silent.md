# What the rule left silent

Subject: Module state

## The problem

After [the rule for module state](830-one-rule-for-module-state.md) was built, a second model's check left programs that lost rows or a setting with no error. Two more kinds gave neither the plain call's answer nor Ray's: a cache that the client filled before it changed a setting, and a set-up that replaces its own function.
Each had to become right or raise, and ordinary programs must not raise.

## What was built

| program | rule | outcome |
|---|---|---|
| `rate(); RATE = 9` | In a frame of the client's that leads to both, the set-up comes before the write. Or the setting differs from what it was at an earlier launch that found the set-up done. Code that resets the set-up excuses it | Raises |
| `start` assigns `start` | The module's text still has the first function, so the walk follows that too. The global is then written, and so is the worker's own | Right |
| The task calls `login(USER)` | A constant that the task has only from a place that it writes came from the client's heap. It does not show that the task would pass the same | Raises |
| The task calls `login()` only in an `except` | That is no lazy set-up, unless the error says that something is missing | Raises |
| `parse_args(namespace=settings())`, click's `pass_obj` | An object that is handed to a library may come back as any unknown object, and may be given the attributes whose names the same receiver was told | Raises |
| A set-up inserts fixed rows, or replaces a table | Unless it looks at the table first, or has a database of its own | Raises |
| The client opens a file after the launch | A worker on its machine looks at the client's descriptors before a set-up empties a file | Raises |
| An import opens a file with `"r+"` | A task may overwrite only after a `seek` | Raises |
| A variable is set after a connection's import | The variables are noted as the import ends. One that was absent is hidden from the worker's import. An inherited value may not travel | Right; raises if inherited |
| A set of shipped paths, a deque that a thread changes | A key that the worker has in the node's copy stays. A deque is read in one step | Right |

The test for `"r+"` found a loss that 0.5.0 has too. cloudpickle turns a readable text file into a `StringIO`, so nine of nine rows that tasks wrote to an import's `open(path, "a+")` went to a copy. Such a file is now the worker's own, and a copy of any other writable one refuses writes.

## Results

All programs are model-written.

| programs | before | after |
|---|---|---|
| The check's 99, with real libraries: as the plain call | 27 | The same 27 |
| The same: different, with no error | 17 | 10 |
| The study's 105, each with its allowed outcomes | All hold | All hold |

Of those ten, three only print `explain`, and one is the open `if config().read(path)`. The other six are the worker's own by the rule, or by `per_worker`.
The check's fault run made 15,300 calls with 170 states, while 10 workers and a node were killed, with 4 freezes. It had no wrong answer and lost no row.
A first launch with Pygments as the program's own package took 2.6 and 2.3 s of CPU before, and 2.7 and 2.8 s after. Those are development builds on a busy host.

## Wrong turns

- The stale cache's check at first took all that a set-up's block reads for its settings. Both sets above passed, and yet five of ten ordinary programs that were then written against these checks raised for that reason: a counter, a memo in an `else`, a memo with the setting in its key, a table of statistics, and a set-up that logs. After an early `return`, the block is the whole function. Now only the steps behind the stored value count there, and no call counts whose result is dropped and which writes nothing.
- Two more of those ten raised. A counter made an `INSERT` beside it look like a seed, and reconnecting after an error looked like a lost login. The second now raises only for a plain value, as a worker that lacks a connection does meet the error. All ten are right now.

## What stays open

`config().read(path)` changes its object and `model().predict(x)` does not, and no reading of the text tells them apart. A worker could compare its set-up's result with the client's. That was not built: it would raise for each model that is trained without a seed.
The two races between a late import and a task's other threads, `id()` in keys, and equal closures were not attempted. The README lists them.
