# The Kestrel workload: its shape, and a check that the generator can afford

Subject: Speed and its measurement

Figures are from one core of a shared AMD EPYC virtual machine, on Python 3.11.

## Checking every answer

At 800,000 tasks a second there are 47,000 answers a second to check, and the generator's CPU counts against the
headline. The tasks' work also has to be real: a `sleep` or a timed spin would let a runtime that skipped or mixed up
tasks pass.

| option | cost for each job | |
|---|---|---|
| Run the job again serially | 28 ms with typical tasks (17 tasks of 1.6 ms on average) | Doubles the benchmark's CPU. |
| Draw a fresh order, and work out a closed form | 121 µs to draw and 108 µs for the closed form, measured | 13 µs a task: a quarter of all that the runtime may spend on a short task. |
| Draw orders ahead, and keep their answers | one comparison | Two jobs from one order have equal answers, so swapped results would pass. |
| **Draw ahead, with a checksum that is linear in the order's number** | **1 µs, measured** | Chosen. |

The work is a multiplicative random walk, `x = x * 48271 % (2**31 - 1)`, whose end state is one `pow`. It sets a
surcharge, so the price needs it. The price alone is a weak check, since only the cheapest quote reaches it. So each
task also adds `number * (end state + document size)` to a checksum. A test takes one step of work from a losing quote:
the price stays the same and the check fails. The bookkeeping inside a task takes 1.8 µs, and is charged to the runtime.

## Where the heavy tail goes

"Fan-out 1 to 64, about 17 tasks a job" leaves open which level fans out. The first idea was one power law for both
legs and quotes. Before any runtime existed, a queueing simulation with no overhead at all (one shared first-come queue,
typical tasks, 70% load, 20,000 jobs) gave the job p99 that the workload itself causes:

| fan-out | tasks a job | p99 of tasks a job | job p99 on 2 cores | on 16 | on 32 |
|---|---|---|---|---|---|
| legs 1–64, quotes 1–64 | 18.2 | 187 | 1,554 ms | 199 ms | 105 ms |
| **legs 1–8, quotes 1–64** | 17.4 | 85 | 595 ms | 78 ms | 43 ms |

With the first, a free runtime misses the 100 ms limit on 32 cores, so the limit would say nothing about the runtime.
The second is also more like freight: a route has a few legs, and a busy lane has many bidders. Even so, typical tasks
at 70% leave little room on 16 cores and none on 2. A run there is expected to say that it does not count.

## What the engineers step through

Stepping from `price_route` into `price_leg` and following that would time a whole subtree of tasks as part of
`follow`. So a leg has two leaf children: `quote`, which is read as an argument, and `look_up_tolls`, which is read by
`get`. Between a command and its landing there is then only the debugger and tasks that do no work.
