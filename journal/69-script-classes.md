# A cache of a script's classes: ten times faster, and taken out

Subject: Pickles, errors and a script's values

**Problem.** People define dataclasses in the script that uses them. Such a class travels inside every value that holds an
instance, and each echo pickled it twice and rebuilt it twice. That cost over 30 times an echo of an integer, and the manual could
only say to move the class. Two earlier entries ([27](27-pickling.md), [68](68-cold-workers-and-what-was-left.md)) left it,
as a cache might go stale or split an object in two.

| option | why not |
|---|---|
| Ship the class once, and name it in values | A stored result must load in a client that has never seen the script. |
| Import the script in the worker | It would run the script. |
| Freeze the class at its first use, as with remote functions | A program that changes a class attribute between launches would silently get old answers. |
| Keep the class's pickle in each value, and skip making and loading it while the class is unchanged | Built (0a6ca39, whole at 1cce360), and [taken out](#why-it-was-taken-out). The others were not built. |

**The proof that nothing has changed.** One walk lists all that can change in the class: its dict, each method, their cells and
defaults, the fields of a dataclass, and the globals that the methods read. Afterwards one call of `gc.get_referents` on that
list, compared by identity, shows any change. `==` would be faster, but takes `2.0` for `2`. The receiver keeps the same watch,
so a task that changes a class does not change the next task's.

**What is not cached.** A class that reaches a list, a dict or an arbitrary object, as a value may hold that object too, and two
pickles would make two of it. Nor classes that name each other, nor a class that comes after a by-value function in the same
pickle, as the two share their globals. All those go the old way. One case is knowingly different: a function that comes
*after* the instance in one value, and assigns a global that a method reads, no longer affects that method.

| µs an echo, 16 cores of a quiet host, alternated | 0.1.0 | 0e90fee |
|---|---|---|
| a dataclass | 368, 391, 396 | 41, 39, 39 |
| a named tuple that holds an enum | 763, 747, 831 | 39, 41, 47 |

**What it touched that I had not expected.**

- A class that names another must hold that one's *cached* form. With it inline, loading either would reset the other, and
  neither would ever be found unchanged.
- A node compares calls by the structure of their pickles, to adopt a paused task. The inner pickle's bytes depend on which
  process made them, so the comparison uses the class's identity alone, as it uses the name of a module's class.
- Such a value can be a saved job's result, which 0.1.0 cannot load. So the stored format became 2, although no row changed.
- On Python 3.14 a named tuple keeps a cell that holds its whole namespace, and was not cached at first. The test that a usual
  class is never pickled twice showed it.

## Why it was taken out

It passed its own tests. A [review](81-second-review.md) then probed it twice, and each time found ways for a task to get stale data
with no error; the first, a method that calls a bound `RATES.get`, is ordinary code. Those were fixed, but the proof depends on
knowing all that cloudpickle reads, in four versions of Python, and nothing suggested that a third probe would find none. It was also
340 lines of logic in the Python package, and a stored format that could never be withdrawn once released.

What it bought can be had by moving a class into a module. So the format stays 1, the cost stays, and the tests that a changed class
reaches the next task stay too, for whoever tries again.

## The collector, in a long unpickling

Loading 100,000 small dicts took 114 to 184 ms, and 25 with the cycle collector off: it walks the growing value again and
again. It now waits while 64 KiB or more of pickles are loaded (0e90fee). The gain is smaller than those figures suggest, as the
objects must still be walked once. With 100,000 later allocations included, nine echoes on each side:

| ms | before | after |
|---|---|---|
| one list of 100,000 dicts | 216 to 285 | 169 to 201 |
| one list of 100,000 instances | 396 to 471 | 305 to 461 |
| 100,000 tasks that each return a dict | 391 to 545 | 388 to 517 |
