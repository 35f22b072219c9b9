# Where a function's time goes

Subject: Operating and security

## The problem

`top` gave a function's median and tail, which are the same whether it computes, waits for a service or starts a worker for each call. The remedies differ.

Queue and start-up need only the ordinary clock. CPU time has no fast path: from Python on a busy machine, a reading took 581 ns, against 56 ns for the ordinary clock. A task was to make no new system call.

## Options

| option | verdict |
|---|---|
| Two readings for each call | Exact, and about a microsecond a task. Not built. |
| The node samples `/proc` | Free for tasks, but a rare or short function gets no sample. Not built. |
| One reading every so often, charged to the function that has just ended | It mixes up two quick functions that share a worker. Not built. |
| Measure one call of each function every so often | It misses the rare slow call, which is what somebody on call is looking for. Drafted, and not run. |
| **That, every 50 ms, and one more reading after any call of 200 ms** | Chosen. |

A long call that was not sampled has no reading at its start. The last is at most 50 ms older, so the call is charged its share of the time since, and is off by at most a fifth of its length.
In a shared worker the thread's last reading can be older, and the error larger. A quick call that was not sampled gets the ratio of the recent samples.

`strace` counted 100 calls of `clock_gettime` in a worker that ran 100,000 empty tasks in 2.6 s. A function that is called less often than every 50 ms is measured each time.
Each task also pays one more reading of the ordinary clock, and a look-up of its worker on the node. Those were not timed.

## Stalls and old tasks

A node already knows when its next turn is due, so a stall is a turn that comes half a second late. An idle node sleeps for a second, and that much of a stall can go unseen.
A task's age is from its [seat](920-stacks-from-outside.md). By its arrival, every task of a flood would look old. Tasks that wait for others are left out, or the top of each job would hide the task that is stuck.

## The label

A Prometheus counter must never fall, so a function cannot move between its own series and `(others)`. The busiest hundred change, and the first hundred do not.
