# A second review

Subject: The code's structure, and its reviews

A model-made review, by a model that wrote none of the product. It covers the changes since 0.1.0, and the parts that
[the first review](80-design-review.md) skipped.

**Read:** all of `plain` and the pickling of a script's classes; the changes to the extension, `ring`, `client`, `node`, the store
and the tracer; most of those to `runtime` and `session`; `ring`, `pickled`, and the links, mesh and peers of `net`.
**Not read:** the simulation, the benchmarks, the fault run, `net`'s channel and backbone, and most new tests. The agent's new
rules (strays, urging, recalls, the fence) were read, but reading cannot clear them: the simulation is their evidence.

## Bugs

All were in the cache of a script's classes, and all were new since 0.1.0. Each was first seen from a script on a real cluster,
and has a test.

| a script does this | what a task got | change |
|---|---|---|
| A method calls `lookup = RATES.get`, and `RATES` changes | The old rate. With `LOG.append`, five tasks saw lists of 1 to 5 items, where each should have had its own | A built-in method's object is walked |
| A class holds a `decimal.Context`, a time with a zone of the script's, or a `TypeVar` with a bound, and that changes | The old one | Whole modules had been taken for constants. Now types are named, and these parts are walked |
| It renames a class's last attribute, or moves an item between two `_sunder_` lists | The old class | `gc.get_referents` lists neither string keys nor where a container ends. Both are now compared |
| It passes an instance and then one of its own functions | `self.rule is flat` was false, and a global that the function set was not the one that the method read. In the other order both worked | Such a value is pickled again, whole, and costs what it did in 0.1.0 |
| A class holds an object whose type has no `__module__` | Nothing: the launch raised | A class that cannot be walked goes whole |

The method that found most: over 30 classes, each sent, changed and sent again, with the task's answer held against the same call in
the script, and against a pickler with the cache off. A three-field dataclass takes 14 to 28 µs to pickle and load before these
changes and 16 to 25 after, on a loaded host.

The cache is a proof by enumeration, and two rounds of trying each found something. I would look here first again.

## Suspected, tried, and sound

| suspicion | trial |
|---|---|
| The Rust pickler loses sharing, as it trusts reference counts | 13,622 random values with cycles, shared parts and refs went through a task with their shape unchanged. Finalisers that pickle during a load work |
| A debug worker that changes hands keeps the last session's breakpoints | Six threads opened 6,904 sessions in 25 s beside production, with breakpoints, logpoints, `stop_on_raise`, steps and abandoned stops. 1,632 workers served more than one user. No stop or log went astray, and no worker served production too |
| Sessions leak | Over 4,400 sessions the node grew from 5 to 7 MiB and the client from 10 to 13. Neither kept a file open |
| A tie to one core escapes into a child | From tied tasks, `subprocess`, `posix_spawn`, both kinds of `multiprocessing` and a thread pool all had every core |
| The worker's lazier wake-ups lose one | 44,000 trees of tasks from six threads, with cancels, timeouts, pools and asyncio. The slowest batch took 0.35 s, and a second later no thread was tied |

Two alarms were my own mistakes. `nproc` in a task said 1, but it obeys `OMP_NUM_THREADS`. And logs seemed lost, but a `log` event
can reach the session a moment after the task's result has reached the client.

## Other changes

- `OMP_NUM_THREADS` was set in Rust and again in Python. The page on tasks named only that variable, though `OPENBLAS_NUM_THREADS`
  is set too. It is set once, and tested.
- The changelog lacked the upgrade step, though peers of 0.1.0 are now refused.
- The manual now says that a module's globals in a debug worker can outlive a session.
- The architecture page understated what the Python package does. One test file had passed 400 lines, and is two.

No function is over 70 lines. A search found no unused function, no leftover switch, and no repeated logic among the runs of six
equal lines.

## What was left, and why

- **`_pickler.py` and `_watch.py` are 340 lines of logic in Python.** They follow cloudpickle's rules through its own hooks, which in Rust
  would be the same calls with more words. After this review the cache was [taken out](69-script-classes.md#why-it-was-taken-out).
- **A tied worker is visible to native code**, which may size a pool for one core. The [manual](../docs/tasks.md#inside-a-task) says when.
  Hiding it takes wrappers around six calls of the standard library, and each new way to start a process will need another.
- **The cycle collector's pause is the process's.** A `__setstate__` that turns the collector off during a long load finds it on again.
- **An attribute that a script deletes from a class stays in a worker that has loaded it.** cloudpickle does that with the cache off too.
- **Ids are encoded as floats**, because postcard moves those whole. It reads oddly, but the bytes are the same, and a test says so.
- **The extension exports two functions for tests alone**, `_dump_plain` and `_load_plain`. Without them a test could not tell the
  Rust path from the fallback.
