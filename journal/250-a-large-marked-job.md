# A large marked job, and the node's thread

Subject: The marker, steps and `follow`

**Problem.** In 0.3.0 a marked job of 190,000 tasks took production's p99 to 1.6 s. `benchmarks/large.py` runs that job on one node of two slots, while another client sends one empty task at a time.
For each of those it notes the CPU time that the node's thread used meanwhile. That holds on a busy host, where wall time does not. All figures are single runs of the development build, on a host with a load of 50 to 240.

| `marked_job` | the node's CPU | what production waited behind: p99; worst, ms |
|---|---|---|
| ac34188 | not done after 200 s | |
| Each result looks at itself, and not at its request's whole list (ef8be2d) | 16.1 s | 96; 753 |
| Two timers visit no tasks, and a long `get` goes in parts (3b1c2f0) | 14.7 s | 32; 263 |

I had expected a few long turns. The first profile showed a quadratic cost instead, new since 0.3.0: for every result, the agent searched the request's list for a lost ref.
The runtime now counts losses, and a request searches again only when the count has moved. A change to one result's clock also searched the whole list.

**Timers.** The look at executors backed off with the number of tasks, but only while it found a task that could have a backup. Marked tasks have none, so it visited all 190,000 every 100 ms, for a third of the thread.
An owner of over 4,096 tasks now watches all its neighbours instead. The idle watch counted paused attempts once a second, and did not use the count.

**A long `get`** took 700 ms to register and 1.1 s to answer, in two turns.

| option | verdict |
|---|---|
| The node works through a request over several turns | Every rule about requests would have to allow for one that is half registered. Not built. |
| The worker sends a `get` for each 2,048 refs | The first part counts as read while a later one is awaited, so `follow` could land in the wrong reader. Not built. |
| It first *checks* each part, which reads nothing, and then gets each | Chosen. Unmarked tasks do the same. |

A `get` with a timeout, and any `wait`, is still one request: only the node can count time with the pauses left out.

**Steps and the detach** (`steps`: 30 steps in the parent, with its children queued, and then a detach). Each step's end visited every task and attempt on the node, production's too, for about 130 ms.
Those with a pause or a step now have an index, which the simulation's invariants check. The detach unmarked everything in one turn of 2 s, close to the silence that gets a node evicted.
Queued work is now unmarked 1,024 records a turn, and the session ends after that. For the rest of its work this is only a node that hears of the end late.
The simulation's jobs are too small to be sliced, so it was run once with slices of 2: 10,000 seeds and 5,000 storms broke no promise.

**Arguments.** A marked argument of 900,000 ints no longer stalled the node at ac34188: the worst wait was 5.6 ms, against 2.9 unmarked. Listings still read up to a million opcodes for each row, so a row
now reads 65,536 and a listing 4 MiB. A call's key leaves out a pickle of over 256 MiB, which costs a second run after a failure.

The unmarked job showed another fault: the other client's task waited for all of it, 2 to 4 s, with the node's thread free. That was in the report of load (7a8c6c5).
With that mended too, `steps` waits 375 ms at worst, where it had waited 3.2 s.

**Left.**
- The table of objects doubles in one turn. That is the worst wait above, and unmarked jobs have it too.
- An attach, a listing, a scrape and a lost peer each still visit every task once.
- A catch with a false condition costs an empty task 22 to 28 µs of CPU, against 17 to 23 with none. By the profile, the test is 7% of all CPU, the agent's hooks 6%, the catch's copy in each offer 4%, and an `AttributeError` 2%.
  Only the last is gone. Workers could be told the catches once, in place of a copy in each offer.
