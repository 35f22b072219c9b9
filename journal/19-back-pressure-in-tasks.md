# Back-pressure in a task, and a record of what a release stored

Subject: Scheduling, retries and cancelling

## A task that launches without end

**Problem.** A client blocks at 200,000 unfinished tasks. A task did not, so `while True: f.remote()` grew its node until
the node died, with everybody's work on it.

Only the last option was built.

| option | why not |
|---|---|
| Block every launch on an overloaded node, as in a client | The 200,000 may all be waiting for the result of a task on that node that has one child to launch. That is a deadlock. |
| Refuse past a limit | A fan-out of a million that works today would fail. |
| A limit for each task alone | A hundred such tasks on a node would have a hundred times the room. |
| Block in an ordinary `wait` for some of its children | The debugger's holds would then come for free. But a child with `num_returns=0` has no ref to wait for. |
| Block if the node is overloaded **and** the task has 1,024 unfinished children | Chosen (3d3c9fc). A task then waits only for its own children, as in a `get`, and frees its slot for them. |

The worker does not know how many children have ended, and telling it would be a message for each. So it asks after every
1,024 launches, and a task with fewer never asks. It asks twice: first keeping its slot, and only after a no, freeing it.
Otherwise other tasks would run between two launches of any wide fan-out, while the parent may hold a lock.

The node polls its blocked launchers every 20 ms, so the path of a task that ends is unchanged.

**What is still unbounded.** Results whose refs a task keeps; and children that outlive many short parents, each of which
launches under 1,024 onto a node that cannot keep up.

## What 0.1.0 stored

The store had a fixture, but its jobs were opaque bytes. A saved job is also a pickle that names functions of the package,
a code bundle and a marker, and a change to any of those would have passed every test. `tests/stored` now has a data folder
that the released build wrote. The state is synced only after 32 MiB of log, so a small folder has nothing in its rows. The
recorder therefore pads the log in the middle, and every kind of job is there both as a row and as an entry. The padding is
zeros, and the archive is 39 KB.

## `into` beyond `.remote()`

`into` on a `submit` said that the task had "already finished". A launch is held until the line has shown which one is meant,
but `submit` returns only once the job is saved, and by then it runs. Saving it as held would have changed the stored marker.
Instead a `submit` ends the round, as a `get` does, *before* it is sent, and the step travels ahead of the job to the node
that accepts it.

A thread's launches count for a search only if the searched line gave it its work. Counting every thread of the task would
be simpler, but a background thread would then make `into` land on a child that the line never asked for.
