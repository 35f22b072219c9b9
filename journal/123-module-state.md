# A task sees its client's module state

Subject: Module state

**Problem.** 0.3.0 found a module's function by importing the module, and pickled a script's function once. So `billing.DRY_RUN = True`,
a reload, or a script's variable changed between two launches all gave a wrong answer with no error. A fix must keep modules with locks and connections working,
keep objects' identity, and cost a launch about a microsecond.

| option | verdict |
|---|---|
| Pickle every function by value, as Ray does | Fails on a lock, misses other modules' globals and later changes, and splits one global into several. Not built. |
| Put the state in the code bundle | Each change would mean new workers. Not built. |
| Watch assignments to modules | Misses `global` statements and containers. Dict watchers are not in the stable ABI or in 3.11, and miss lists. Not built. |
| Copy each module shallowly as its import ends, and send the differences with the function | Chosen (963c015). |

**How it works.** An object that an import made is named by its path from the module, so a worker edits its own copy in place, and a lock never travels.
A worker undoes one state before it applies the next, and edits a module only once something there has imported it. Only globals whose names
pickled code mentions are in reach: without that, a client's own password or list of results would travel with every launch.

**A wrong guess.** I first meant to send only changes, and to trust both imports to give the same. A model-written set of 21 probes showed two that do
not: a value read from the environment, and `RUN = uuid4()`. A module imported before hopstep has no trustworthy copy either. One rule covers all three: small plain
values are always the client's. Our own tests then showed its cost, as they identify workers by `PID = os.getpid()`. Hence the exceptions for a pid, a host's name and a local path.

## The cost of a launch

CPU time of the launching thread, in µs, the best of five bursts of 30,000. Release builds, two runs each, on one host with a load of 50 to 90 on 32 cores.

| function | 0.3.0 | 13468de | 24862c7 | 0e73c35 |
|---|---|---|---|---|
| a script's, with a helper and a constant | 0.7 to 1.3 | 1.05 (one run) | 1.3, 1.8 | 1.1, 1.9 |
| a module's, with no globals | 0.65 to 1.0 | 1.7 | 1.0, 1.1 | 1.0, 1.5 |
| with 20 helpers, 20 globals, a dict and a dataclass | 0.6 to 1.0 | 3.3 | 4.1, 6.7 | 1.7, 2.7 |
| that, and a dict of a million entries | 0.6 to 0.7 | 3.4 | 3.8, 5.2 | 1.9, 3.4 |

- 24862c7 was meant to be faster, as it finds a global by its position and not its name, and was slower. A profile showed digests of the
  dataclass's own `Field` objects. Leaving Python's entries of a class out gave the last column.
- A loop that changes a global before each launch took 96 ms a launch beside that dict and a 100 MB array, as each change took their digests again.
  With one shared digest for each value it takes 0.45 to 0.7 ms (92f94bc). That is still 15 to 50 times 0.3.0's wrong answer.
- A function that reaches all of a library kept in the program's own folder costs 30 to 600 µs a launch until the budget below is spent.

**What was not exact**, until [the budget was removed](127-no-stale-launch.md). No cheap test proves that a large list or array is unchanged, and one comparison of the million entries takes tens of milliseconds. Always comparing would make such
a program thousands of times slower than before; never comparing is a wrong answer. So globals, classes and about 200 entries of small objects are compared at every launch, and the rest within a
budget. A change that is found renews the budget, and so a program that does change large values stays exact. A line's first launch past the budget is always checked.
What can be late is a rare change in place, in the middle of a hot loop. Dict watchers would close most of that once 3.11 is dropped.

**A leak that this caused.** The watch held its own function through Rust, unseen by the collector: 100 dropped closures kept 988 MiB in the client. The test for
[dropped closures](126-dropped-closures.md) found it.

**Different from the plain call**, of about 30 untidy programs: the filters of `warnings`. So were a `queue.Queue` that the client filled, a `threading.local` and a replaced `__code__`, which now travel.
