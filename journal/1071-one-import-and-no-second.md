# A service that imports scikit-learn never warmed up

Subject: Workers and their processes

**Problem.** Fifteen nested jobs a second, on three nodes of two slots and two cores. With `from sklearn.linear_model import Ridge` in their module, the median went from 5 ms to over 40 s and stayed there. The fork server refused the library, so each waiting parent's process imported it, at 3 s each.

## Why it was refused

I expected one cause, scipy's random bytes. There were four, and each showed only once the one before was gone. Two more belong to neighbouring modules.

| what the import does | harm in a fork | now |
|---|---|---|
| `multiprocessing` draws its `authkey` | Workers would share a key | Each worker draws another |
| `scipy.stats` samples numbers for docstrings | None | Named as harmless |
| joblib draws a semaphore's name from `tempfile` | None: those generators are replaced in a new process | They are not watched |
| joblib keeps that name, which has the pid | None: the semaphore is gone | Named as harmless |
| `sklearn.ensemble` has `default_rng()` as a default argument | Workers would share a stream | A numpy generator that was made from system bytes, and not drawn from, is seeded anew |
| `scipy.signal` makes a temporary file, by way of `ctypes.util` | None | Named as harmless |

No rule tells a number in a docstring from one that is kept as an id. So the harmless ones are listed, and any other draw still bars the library.

## Once for a node

[A node imported each library twice](230-one-import-for-a-node.md): in the first worker, and in a server. That entry rejected ending the worker, as it would cost an attempt. It need not. A worker that has called no task, and has launched and asked nothing, *gives way*: the node kills it and queues its tasks again, as it does with offers that it takes back.

- It does so after 0.1 s of CPU in imports, plus half of what its own server's imports took. A server's start costs about 0.2 s, so a light library would lose by it. CPU time keeps a busy machine from changing the choice.
- It first sends the libraries that its modules have yet to import, from their top-level statements. Otherwise each library would be a round of its own, and each round would repeat the earlier ones.
- It waits to be killed. My first version exited, but a node reads exits before messages, and would have forgotten the worker's server.
- Workers waited 15 s at most for a server. Now they wait while it uses CPU, up to 60 s of that.

Guessing the libraries in the client was not built. It does not know which of its modules a task needs. `init(preload=)` lets the user say.

**A second import by the back door.** Under load, a worker's import of some small standard module took over 5 ms, and a new server imported everything again to add it. That now waits until the workers have spent as much as the server did. hopstep's own private modules also counted as a new library.

## Figures

Development builds on a host with a load of 70 to 100, one run each, of 45 s.

| build | jobs that ended | median | last job over 1 s was sent at |
|---|---|---|---|
| giving way, with the library still refused | 0 and 1 of 675 | over 43 s | 45 s |
| all of the above | 675 | 27 ms | 16 s |

The 16 s are three nodes' imports on two cores, and the backlog behind them.

**Left.** A library that is rightly refused, as polars is for its threads, is still imported by every worker. A dear one can still collapse a nested service so.
