# A worker withholds the program's exit handlers

Subject: Code, files and packages

**Problem.** Each worker ran the exit handlers of its imports, with its own old data. Guards kept most of that from the client's files, but handlers still put old rows back, doubled buffered ones and emptied files by native code, under default settings. [An earlier attempt](2563-exit-handlers-behind-the-fence.md) was dropped because it refused programs that the manual allowed.

**The rule.** A worker does not run a handler that the program's own code registers in a repeated import or set-up, as the client runs it. A task that changes what such a handler can reach raises. `per_worker` opts a handler in, with the guards still on. To name the whole module would also lift the fence.

A model's throwaway trial chose this form, over 17 ordinary programs and 18 at the edges.

| form | result |
|---|---|
| Withhold every handler | In the trial it refused 4 ordinary programs, and newly lost rows in 3 others, whose handlers flush a library |
| Still run those that only close, and raise wherever data may be hidden | In the trial all 17 were right, and 8 edge programs that had been right raised |
| **Still run those that only close, and run as before wherever data may be hidden** | Built. All 17 are right. Of the 18, one that had been right raises, and three that were silently wrong do |

The last differs from the trial in what it does when it cannot tell. The trial raised in every task of a program whose handler closes a library's global and does something else too, and for a saved job whose client had gone. That would fail a job for when its client happened to leave. Running the handler there is no worse than before, so the rule only ever removes a run that it can show to be a repeat.

**Three parts.**

- `closers.py` reads a handler's source, and that of the program's functions which it calls. One that only removes files is run as if tasks had left nothing, unless its own data has changed. So it removes the worker's scratch files and leaves shared ones to the client, and no task is refused for it.
- `reach.py` and `state/held.rs` digest what it can get at, by contents. A library's object goes by its pickle, as pandas changes its insides on a read. A lock, a pool or an idle connection counts as `None`, so that a lazy getter is no change. A first version raised for any other change, and so refused programs whose handler used boto3's client, loguru or cached pydantic settings. A logger now counts as empty. A change in a library's object that has `close` and no pickle, or a getter's new object, only makes the handler run. To allow that for any object with no pickle let Prometheus' counters be saved twice again.
- `handlers.py` registers a `partial`, and changes that in place as the worker ends. A wrapper's frame would have hidden the handler from the older guards.

A worker decides only once it has its first task, as an import may come ahead of that. A task that has raised keeps its own error, and a task in a shared process is not blamed for a neighbour's data. In both cases the handler runs, as it does for an actor's data.

**Cost.** Each task of a program with such a handler pays for the digest, in proportion to the data in reach. Other programs pay nothing. A hand-written batch that was flushed at exit must now opt in, and so must a handler that reads a cached list or dict which a task has filled. Jobs that 0.7.0 saved go on as they were.

**Measured.** A model's study of 90 programs went from 84 that hold to 87. One of the three left is a buffer that a handler appends, which was right and now raises.

**A refusal that this caused.** A model tester's handler wrote `cache_info()` by `sys.stderr.write`, and tasks raised. That now counts as `print` does. One that prints by a library, such as `tqdm.write`, must still opt in.

**Left.** A handler that runs can still do what it did. A library's handler always runs, so loguru's `compression` still doubles rows.

**Tests.** `tests/runtime/test_task_state_handlers.py`. The older tests of the guards now opt in, and expect what they did.
