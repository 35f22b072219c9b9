# A drop waits for the worker

Subject: Adoption and second copies

This entry is model-made.

**Problem.** In [seed 3043044127](2963-a-count-of-seeds.md) a node said that it had dropped a withdrawn backup as soon as it had told the worker to interrupt it. The stop was shown, and the backup moved 21 ms later.
The same held if the owner's own word had come just before the session's.

| option | verdict |
|---|---|
| Answer when the attempt has ended | Reasoned. Its `finally` blocks may take 5 s, and the session waits for 4, so such stops would be refused |
| Call the agent at each worker's answer to an interrupt | Reasoned. It is a new hook in the runtime, for a rare case |
| **Look every 5 ms until the worker has answered the interrupt** | Built. The node already notes that, to find a stuck worker |

**Cost.** A stop beside a running stray is shown up to 5 ms after that worker has answered. If the worker cannot answer for 4 s, as in native code that keeps Python's lock, the stop is given back with an event. It used to be shown beside the stray.

| seeds | broke a rule before | after |
|---|---|---|
| 34,000 from 47 million | 0 | 0 |
| 34,000 storms from 1,047 million | 3 | the same 3 |
| 34,000 storms from 3,047 million | 0 | 0 |
| 100,000 timed ones from 6,043 million | 4 | the same 4 |

The last range was my mistake. It has no faults, and every count was equal, so it shows nothing. The new wait changed some counts in the storms. The seeds that break a rule were not traced.

**Left.** A stray's `finally` blocks run beside the stop. So does the import of one that is still loading. A shared worker's answer to another task's interrupt counts too.

**Test.** `a_running_attempt_is_dropped_only_once_its_worker_has_taken_the_interrupt`.
