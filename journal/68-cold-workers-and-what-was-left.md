# Cold workers, and gaps that were left

Subject: Workers and their processes

## numpy in the fork server

A session's first stop on a node starts a worker, which imported numpy by itself. Importing it in every fork server
would charge each idle node for a library that it may never use. So a worker that imports numpy signals its fork server,
which then imports it too (723946f). The first stop went from 48, 50 and 78 ms to 5.8, 6.2 and 8.6 ms in alternated runs.
A node where nothing has used numpy yet still pays for the import.

It is numpy alone, as an import can leave state that forks must not share. numpy has one such case: version 1 seeds its
global generator on import, so each worker seeds it again.

Workers also default to `OMP_NUM_THREADS=1`, as Ray's do. I expected that alone to shorten the import, and it did not
(80 and 104 ms before, 103 and 108 after).

## Small things that measured better

| change (38421c4), two runs each | before | after |
|---|---|---|
| The client writes a batch's lines at once, to a file | 4.4 µs a line | 1.9 to 2.7 |
| A plain dict for cloudpickle's `ChainMap`: an echo of 100,000 objects | 1,040 to 1,410 ms | 810 to 850 |

## Two checks that needed no change

- **Memory** of 4 nodes, 8 workers and a client: 206 MiB after 4 million tasks, 223 after 12, and 220 to 227 from
  there to 56 million.
- **Ten times overload**, 150,000 tasks a second offered to 3 slots of 200 µs work for 16 s: the client is held at
  200,000 pending tasks and 224 MiB in all, and 12,750 to 13,750 a second finish. On shared cores the same program fell
  to 2,600, which looked like a collapse. In a second such run the workers got half a core each, at the usual CPU a task.

## Left as they are

- **Instances of a script's class**, 300 to 400 µs an echo, as the class travels with each. A cache can be checked by
  comparing the referents of all that the class reaches. But the class would then be pickled apart from the value, so a
  list or sentinel that both hold would arrive as two objects, and two threads that load two versions could cache the
  wrong one. It was later [built, and taken out](69-script-classes.md): a class in a module avoids the cost.
- **A forked evaluation**: median 5.7 ms and p99 7.6 ms over 200, but 7.8 and **11.7 ms** beside a million-item list.
  Copying page tables is a fifth of the profile, and the faults after the fork are a third.
- **An idle node alone on a host** is 13.7 + 5.5 + 5.5 MiB, over the target of 20. 11 MiB of that is the extension's own
  file, which every process on the host shares: beside four other nodes the figure is 17. Dropping those pages after
  start-up would meet the target and free nothing, so it was not done. [100](100-code-layout.md) took 3 MiB off by another way.
- **Saved jobs** cost CPU everywhere: 24% of the samples are on the stores' threads, 17% on the control threads, and
  nearly all the rest in the clients and the nodes' loops, led by thread switches.
- **Marked code on Python 3.11** runs recursive calls 4 to 8 times slower while its session has any breakpoint, as that
  version can only trace a whole thread.
