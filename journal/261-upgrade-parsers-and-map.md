# Old programs, new parsers, and the architecture page

Subject: The code's structure, and its reviews

These checks are model-made, on debug builds of 0.4.0 before its last changes.

## Programs written for 0.3.0

[The earlier check](161-the-last-check.md#upgrading) ran only the manual's examples. 0.3.0's own tests are a far larger set of programs for its manual, so this one ran
them unchanged: the manual's examples, the runtime's tests but for the floods, and six of the debugger's files. Of 333, 311 passed.

| failures | cause | in the changelog |
|---|---|---|
| 10 | They unwrap a private wrapper of `os.sched_getaffinity` | No, as the manual never offered it |
| 5 | A step no longer goes ahead of a race | Yes |
| 2 | They look for files of the repository, which the copy lacked | Not the product |
| 2 | A waiting task has its own process. In one, 4,096 of them did not start in 60 s | Yes |
| 2 | A module with a computed name stays at home, and `job(id)` takes any id | Yes |
| 1 | 1,000 jobs that wait on one gate do not all start, as new jobs queue from 512 | **It was missing**, and has been added |

## What 0.3.0 stored

The released 0.3.0 saved eight jobs on five nodes, four of them unfinished: a keyed job with children, an error, a closure that returns the script's class,
and a 20 MB array with refs in and out. With the jobs' module removed, 0.4.0 opened those disks, gave all eight results and kept both keys. `tests/stored` passed too.

## Parsers

No fuzz target had been added or extended since 0.3.0, though several new functions read bytes from other machines or from the store. The `pickle` target now
reaches four more readers, and `trailers` covers a bundle's needs, the name of a value's file and a value's table of buffers. In 90 s each they ran
379,553 and 554,738 inputs, and found nothing. Every target compiles.

Still with no target: the scan of a client's source for imports, the statements of `exec`, dotted function names, and the readers of `/proc`.
They read the user's own text or the kernel's.

## The architecture page

A reader new to the code followed its task, step and retry, opening most of the functions that it names. Each was there, and did what the page says.
The trail broke between them. The page named messages, but not where they arrive, and the runtime calls the agent's functions by other names
(`marker_arrived` is `mark_arrival`). `Move` does not arrive at the function that the page gave. The code also uses *blob*, *grant*, *passive* and `Pace` on those paths, with no word
on the page. It now has a table of messages, which a test checks, and those four words.
