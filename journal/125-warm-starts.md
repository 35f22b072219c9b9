# Warm starts for any code

Subject: Workers and their processes

**Problem.** Only numpy was preloaded. Beside 60 versions that import pandas, production's p99 was 3.4 s, and the versions got 21 of their 120 tasks a second.
With a process for each waiting task, every fork also compiled the client's modules again.

| which libraries does a worker start with? | verdict |
|---|---|
| All that any client has used, in one server | One client's library would change another's process. Not built. |
| What the client has imported | A client often imports much that its tasks do not, and the reverse. Not built. |
| A server for each version, with its own modules too | Gains nothing for a new version, and shares a module's connections between workers. Not built. |
| Servers for the sets that workers really import; a version may use any set whose libraries its code names | Chosen (13468de). |

A worker reports an import once it has lasted 5 ms, so the server imports beside it and is ready at about the same time. The same report frees the slot for other clients.
A server imports only while it has no workers, so a library that hangs or crashes costs no task.

**Safe to fork** is tested, not listed. An import fails the test if it leaves a thread, a descriptor or a child, draws random bytes or numbers, or calls `init`. Generators that were only seeded are
seeded again in each worker. pandas failed twice: for Arrow's allocator thread, which a variable switches off, and for numpy's global generator. Code that sets
variables or monkey-patches gets the plain server, as its libraries must be imported after that.

## Figures

`python benchmarks/starts.py`: a new version's first task, from `.remote()` to its value, in ms, as least, median and most of 15. Release builds on one host with a load of
55 to 90 on 32 cores, so all are slow, and the columns were not run at the same time.

| code | 0.3.0 | 13468de | with the client's imports in `init` (24862c7) | with a standby (0e73c35) | bare fork |
|---|---|---|---|---|---|
| a script | 42, 58, 183 | 37, 57, 83 | 10, 15, 24 | 11, 15, 25 | 1 to 4 |
| 50 modules of 100 functions | 170, 317, 381 | 104, 113, 127 | 30, 40, 54 | 27, 39, 48 | 1 to 3 |
| pandas, pyarrow, pydantic | 372, 557, 657 | 46, 80, 106 | 22, 31, 39 | 11, 19, 34 | 7 to 12 |

- I looked in the worker first, but most of the first column's 57 ms was the client importing cloudpickle and `inspect` at its first launch. That moved to `init`; it did not go away.
- The node's cache of compiled modules takes a worker's CPU for the 50 modules from 252 ms to 19 to 28. Importing them from `.pyc` files takes 11 to 21.
- A worker with pandas has 3.5 MiB of its own, against 46. A script's has 2.6, against 1.9.
- Only a server with libraries keeps a standby, as the plain one forks in 1 to 4 ms.

Beside the 60 versions, on 4 nodes of 4 slots, production's p99 alone and beside was 13.5 and 15.1 ms, 10.8 and 8.3, and 8.0 and 16.8, with 116 to 122 of their tasks served a second.

## The floor

Two thirds of a start's CPU is the kernel's, mostly page faults that copy the server's pages. A worker has taken about 525 by its task's first line: 62 for a bare fork, 200 more for the standard library's
hooks after a fork (`threading`, `logging`, `random`), 70 for the ring and the bundle, 80 for the importer, and 110 for the thread and the task. So the floor for this design is about half of today's 3 to 5 ms.

**What failed.** I guessed that new objects landed in holes among the server's, each copying a page, and filled the holes before the first fork. Faults went from 953 to 955, and with pandas from 1,470 to 1,431.
They come from reference counts. It was not committed.

**Not done.** A version that names only some of a server's libraries starts cold once. A task with `num_cpus` over 1 is expected to import numpy itself, as its threads fail the test.
