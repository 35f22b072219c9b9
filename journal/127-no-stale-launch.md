# No launch gets a stale value

Subject: Module state

**Problem.** [Module state](123-module-state.md) compared large values within a budget of time. A rare change in place, in a hot loop, was then late for some
launches: a wrong answer with no error, which depended on the machine's speed.

| option | verdict |
|---|---|
| Keep the budget | Wrong answers. It is in 0f3e06d. |
| Refuse large values, and name `put` | Breaks every program that only reads a table. Not built. |
| Protect an array's pages to catch writes | A system call that writes to such a page fails. Not built. |
| Always compare, by the cheapest exact means | Chosen. |

**The exact means.**
- A dict has a version: its tag on 3.11, and a count kept by a dict watcher later. A large dict with nothing mutable below it needs no other check.
- Such a list is one `memcmp` with a copy of its pointers, which costs 8 bytes an item.
- A function's code and defaults are three C calls. As attributes they had been slow enough to need the budget.
- Everything else is walked and hashed in full.

**Who pays.** One state serves all of a client's functions, so one table would have slowed them all. A launch now compares only what its own function, and code that was
pickled as data, can reach. The rest of the state may be old, but that task cannot read it. A ref's value may hold any code, so a launch with a ref compares everything.

CPU time of the launching thread, in µs, the best of three bursts. Release builds on 3.11, two alternate runs, on one host with a load of 45 to 80 on 32 cores.

| the task reads | with the budget | exact | exact, one run on 3.14 |
|---|---|---|---|
| a script's helper and constant | 1.6, 1.9 | 1.8, 1.4 | 1.5 |
| no globals | 2.1, 1.5 | 1.6, 1.7 | 1.2 |
| 20 helpers, 20 globals, a dict and a dataclass | 3.4, 3.7 | 2.8, 1.9 | 5.0 |
| that, once other functions have reached all the values below | 3.5, 4.7 | 2.6, 2.2 | 4.6 |
| a regular expression and a lock | 2.5, 2.8 | 3.4, 2.4 | not run |
| a dict of a million numbers | 3.4, 2.3 | 2.2, 1.9 | 1.1 |
| a list of 5,000 | 2.4, 3.7 | 4.2, 2.7 | 2.0 |
| a list of a million | 24, 26 | 261, 542 | 263 |
| an array of 1 MB | 15, 3.9 | 59, 71 | 42 |
| an array of 100 MB | 7.4, 4.2 | 4,961, 4,559 | 4,410 |
| a dict of 100,000 lists | 31, 23 | 7,773, 12,139 | 6,562 |
| a small global that changes each time, beside all those | 6,026, 6,622 | 37,797, 54,649 | 56,673 |

- The array is hashed at 20 GB/s, about what one core can read from memory, so no exact comparison will do much better.
- The last row is a miss. A new state reads every large value in any function's reach, and again after pickling.
- Five libraries copied into the program's folder cost 55 to 452 µs a launch, against 42 to 466 with the budget (one run of 300 launches each).
- A surprise: the regular expression first cost 48 µs. Its test matched the string `"a"`, which was also the name of the function that reads the array. Reach goes by names, strings included.

**Other wrong answers that went with it.** Arrays of over 256 MiB, read-only views, views with gaps, and the order of a large `OrderedDict` were never compared.

**Queues, thread-local values and code.** A queue was a library's object that could not be pickled, so its change was dropped. It is now opened like the program's own
objects: its items travel and its locks stay. A `threading.local` is compared by the entries of the launching thread, so threads with the same values share a state.
An entry that cannot be pickled is left out if one of the program's functions sets it, as that is how a thread opens its connection.

**State in native memory.** A client that called `rng.seed(n)` before each launch got the first seed's numbers every time, and a `threading.Event` that it had set was clear in the task.
The walk cannot see either, so a small table now has a reader for each such class of the standard library and numpy, and the items of an array of objects are walked.

Sending every change of a generator looked like the plain rule, and would have added a wrong answer. A client that draws once from a module's unseeded generator would give each
worker the same stream, and a Monte Carlo run would count each sample several times. So a module's generator travels only when its state is one that the program chose.
A Mersenne Twister does not say whether it had a seed, only whether it has been drawn from since. One that is seeded and then drawn from before the launch therefore stays each worker's own.
