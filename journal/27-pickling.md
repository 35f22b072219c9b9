# Pickling values, functions and exceptions

Subject: Pickles, errors and a script's values

**Values.** For a five-key dict as a call's arguments, C pickle takes 0.45 µs and cloudpickle 1.8 µs. So a walk of at
most 256 objects looks for plain data first. With the walk switched off, the nested benchmark took 40.4 µs of CPU a
task against 34.8 (medians of three noisy runs whose ranges overlap); two pickles a task predict 2.7 µs. An encoder of
our own was not built: it could save no more than the 0.45 µs, and would have to keep sharing and cycles right.

Pickles of 64 KiB or more are shared between Python and Rust, which saves four copies of an echoed value. I expected
that to show at 100 MB, and it did not: 1.9 to 2.3 s before, 1.8 to 2.3 s after, on a loaded host. Three quarters of
that time is in the kernel, mostly on fresh pages (one copy into new memory takes 75 ms there), and the largest part is
outside the task and client threads, so the buffers of the rings and links are where to look next.

**cloudpickle 3.1.3 drops file names.** Every function pickled by value came back with `co_filename` set to
`<dynamic-code>`. I had assumed that it was kept; three traceback tests showed otherwise. No breakpoint in a script
could have matched either. The first fix sent code by `marshal` in format 2, which is byte-stable (3ec6987), but
Python 3.14 has slice constants that need format 5. The second keeps cloudpickle's reducer and puts the name back
(9aa28e7).

**Functions** are pickled once, as a group with every remote function that they reach. Pickling and unpickling meet
the members in the same order, so the index needs no table, and a worker launches children with no pickling.
Refs that a function captured hold no grant in the worker: each call lists them, so a cached function keeps nothing alive.

**Exceptions.** Plain pickle calls `cls(*args)`, which fails or garbles the message for most custom constructors. So
the exception is rebuilt through its nearest built-in base, and its own `__reduce__` is used only if it has one. The
reader tries each way in turn, down to the bare built-in. It then makes a subclass of that type and `TaskError`.

**Not solved.** An instance of a dataclass that the script defines costs 467 µs to pickle and load, as its class goes
with it each time. Caching the class's pickle would remove that, but would silently freeze its attributes and the
globals that its methods read. A cache needs a cheap proof that nothing has changed. The manual says to put such classes
in a module, where they go by name.
