# Pushing or stealing, and how many packets a task costs

Subject: Scheduling, retries and cancelling

**Problem.** Task lengths are heavy-tailed, so a task that is pushed to a node can land behind a long one. Stealing avoids
that, and [05](05-scheduling-and-wake-ups.md) had dismissed it on an estimate. Separately, on 50 one-core machines a short task
cost about 900 µs, mostly in packets: siblings went to as many nodes, so none shared a packet.

## What was built

Commit **59496a3** has each design behind a switch, and 9cc7d09 removes the losers.

| design | what it does |
|---|---|
| push | The owner sends each task to the better of two neighbours, and it stays there. |
| push and bounce | The same, but a task that has queued for 2 ms moves to an idle neighbour. |
| steal | The owner keeps what its own slots cannot take. A hungry node asks a random neighbour for half of that. After three refusals it rests, for 1 to 16 ms. It ignores `SPREAD`. |
| runs | Push and bounce, but up to 8 tasks that are placed together go to one node. The length follows how many tasks a second the node has lately finished, so a quiet node, or one with long tasks, makes none. |
| naps | A busy node takes no turn sooner than 0.3 to 1 ms after its last, whoever calls. |

Kestrel with no sessions, on 16 cores of one host, three runs of 4 s each, alternated. "Rest" is all CPU outside task code,
in µs a task. "Away" is the share of children that ran on another node.

| 16 one-slot nodes | design | job p50, ms | job p99, ms | rest | away |
|---|---|---|---|---|---|
| typical tasks, 4,500 a second | push | 45, 43, 38 | 129, 132, 132 | 357, 383, 342 | 93% |
| | push and bounce | 34, 35, 37 | 106, 121, 112 | 364, 387, 400 | 92% |
| | steal | 33, 33, 28 | 124, 136, 107 | 370, 432, 342 | 38% |
| | runs | 43, 39, 36 | 127, 107, 102 | 464, 438, 379 | 92% |
| short tasks, 16,000 a second | push | 7.5, 6.8, 6.9 | 18, 17, 16 | 320, 291, 299 | 93% |
| | push and bounce | 7.5, 6.4, 6.9 | 17, 16, 17 | 320, 281, 295 | 93% |
| | steal | 8.1, 7.8, 7.4 | 25, 26, 23 | 306, 297, 287 | 32% |
| | runs | 9.5, 7.9, 7.9 | 22, 19, 18 | 249, 228, 214 | 94% |
| short tasks, closed loop | push and bounce | 20, 23, 20 | 41, 46, 42 | 181, 215, 187 | 92% |
| | steal | 15, 18, 16 | 43, 50, 44 | 130, 159, 131 | 16% |
| | runs | 20, 22, 19 | 45, 48, 43 | 174, 193, 161 | 93% |

| 4 nodes of 4 slots, short tasks | design | job p50, ms | rest | tasks a second |
|---|---|---|---|---|
| 28,000 a second | push and bounce | 7.4, 5.9, 6.3 | 193, 174, 179 | |
| | runs | 7.6, 6.2, 6.7 | 180, 165, 170 | |
| | runs, and naps of 0.3 ms | 10.0, 8.8, 9.9 | 159, 137, 155 | |
| closed loop | push and bounce | 16, 16, 17 | 104, 100, 106 | 49,135; 50,398; 47,817 |
| | runs | 15, 16, 17 | 99, 101, 109 | 50,960; 50,092; 46,854 |
| | runs, and naps of 1 ms | 19, 19, 19 | 94, 93, 96 | 42,452; 42,348; 42,068 |

## Choice

**Push and bounce, with runs.** Bouncing takes about an eighth off the p99 of typical tasks. Stealing has the best median there,
but no better tail, and with short tasks its p99 is half as long again. Below saturation it moves a third as many tasks for the
same CPU, as the asking costs what the staying saves. It wins at saturation only because work stays at home, which the default
strategy also does, and which `SPREAD` asks us not to do.

Runs take a quarter off the rest where packets dominate, for 1 to 2 ms of latency. With typical tasks on one host they look
slightly worse. They are kept for those too, because a packet between machines costs several times what it does here; that
part is a judgement, and was not measured. The first rule also made runs for one job at a time, which comes just as fast:
its p50 was 1.8 and 1.5 ms against 1.3 and 1.3, though two later pairs showed no difference. Runs now need jobs that overlap.
Naps save CPU, but delay every hop of a step, and leave cores idle.

## Idle cores, and a wrong guess

At saturation on empty tasks a fifth of the cores were idle. [05](05-scheduling-and-wake-ups.md) concluded that workers wait for
their node. A log of every turn showed otherwise: each worker held 10 to 50 offers throughout, and one would stand still for 5 ms
beside idle cores. It was the kernel that had two threads on one core, and our own tie of a waking thread kept them there.

Two smaller things were real. A worker called its node only when its last offer was gone; calling at two fifths gave 208,000 to
219,000 tasks a second against 182,000 to 209,000. And a limit of 64 idle threads made a worker with many blocked tasks start
and end threads all the time, though lifting it made no difference that three runs could show.

A short scheduler slice for the node, and 200 µs of spinning in an idle worker, showed no gain. Spinning in the node would
shorten a lone job, and was not built: below saturation it would spin for most of the time, and that is CPU for no task.
