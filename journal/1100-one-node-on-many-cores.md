# One node on many cores

Subject: Speed and its measurement

**Problem.** One node of 32 slots did 45,000 of Kestrel's short tasks a second, with 14 cores busy and its loop's core full. On the same machine 32 nodes of one slot did up to 88,000.

## Where the loop's time went

One profile of the loop's thread on 32 cores, at 30 µs a task.

| share | what | needs the runtime's state |
|---|---|---|
| 36% | the kernel, nearly all of it waking workers | no |
| 21% | `memmove` and `malloc`: each value is copied twice on its way in, and twice on its way out | mostly not |
| about 8% | rings, and coding messages | no |
| 4% | looking at every busy worker for each offer | yes, but once would do |
| about 30% | the state machine, with no function over 2% | yes |

## Options

| option | ceiling | what stands in its way |
|---|---|---|
| Several runtimes in one process, behind one member. Not built | That of several nodes | A task of 32 CPUs, or of most of the memory, fits no shard. Reservations, fair shares, large values, fences, drains, surveys and a session's warm workers are all per runtime, and each would need a second level. A backup must know that two peers are one machine |
| One runtime under a lock, which each thread takes. Not built | Below the next | Its tables would move from core to core with the lock |
| A thread that only wakes workers. Not built | 1.55 times, by the profile | It leaves the copies |
| **One runtime, with threads for the rings** | 3 times, by the profile | The state machine stays serial |

The last changes no promise: one state machine still decides everything, and the simulation still tests the real one.

## The design

Each ring thread has a share of the workers. It reads and decodes their messages, and encodes, writes and wakes for the loop.
The loop and a thread swap whole batches under one lock, once a turn. The same code serves the rings on the loop when there are no threads.

- **Order.** A ring has one reader and one writer at a time. A worker's exit goes through its ring's thread, so it follows its last message.
- **Offers.** The loop fills the offer's cell itself, so it can take back an offer that has yet to reach the ring.
- **Floods.** A thread stops reading while the loop has yet to take 1 MiB. The rest stays in the rings, and holds its writers back.
- **Only under strain.** Threads start when the loop uses 80% of a core on workers' messages, on a node of 8 slots or more: one for each 16 slots, and four at most. They end once it has used under 40% for 200 ms. So a light load has no extra hop.
- **Keeping their cores.** With two threads or more, they and the loop spin for 200 µs before they sleep. Production's workers then run under `SCHED_BATCH`, as on [a home core](270-a-home-core.md), unless the node has a light client.
- **Tests.** A starved machine cannot make that load, so `HOPSTEP_TEST_RING_THREADS=always` or `in-turns` forces the threads. Any test can be run so.

## What each change gains

`hopstep bench --closed --size short --sessions 0 --depth 192`, on a quiet virtual machine with 32 EPYC cores, in an optimised build without LTO. Each run is 4 s after 4 s of warm-up, with the same steps in each task.
The variants took turns for three rounds, and every answer was checked. They are [switches](1100-switches.patch) on 881d1206. The machine got faster as the rounds went on, and the last four variants ran after the small nodes, so their gains may be 2 or 3% too high.
A task's own code took about 235 µs here, so even the small nodes are slower than in the problem's figures.

| one node of 32 slots | thousands of tasks a second | cores busy | the loop's µs a task | job p99, ms |
|---|---|---|---|---|
| no threads, and a look at the workers for each offer | 37.8, 37.2, 38.0 | 14 | 26 | 147 to 159 |
| two threads, and one look for a run of offers | 57.9, 55.7, 58.4 | 23 | 14.5 | 96 to 120 |
| three threads | 61.1, 58.6, 59.5 | 23.5 | 14.8 | 94 to 100 |
| two, and the loop spins | 59.9, 57.2, 61.3 | 23.5 | 15.1 | 94 to 101 |
| and they spin too (S) | 61.8, 61.3, 64.6 | 24.5 | 14.4 | 89 to 93 |
| **S, and workers under `SCHED_BATCH`** | **61.5, 65.5, 70.1** | 25 | 13.4 | 81 to 91 |
| S, 8 jobs a slot, and twice as many waiting processes | 59.7, 63.2, 63.7 | 24.5 | 14.1 | 95 to 100 |
| S, an early touch of each payload, and fewer steals | 58.9, 63.6, 63.5 | 24.5 | 14.1 | 88 to 99 |
| all of those, and mimalloc in the node | 61.3, 68.0, 71.0 | 26 | 12.7 | 86 to 102 |
| *32 nodes of one slot* | 70.7, 77.9, 80.3 | 30.7 | | 99 to 108 |

The bold row was chosen. It is **1.73 times** the first, and **0.84 of the small nodes**. The aims were 2.5 and 1, and both are missed.
It was timed as a switch, with threads starting at 60% and the workers' policy always on. The finished rules were not timed on a quiet machine.

Other shapes, one run each, without spinning:

| thousands of tasks a second | no threads | threads |
|---|---|---|
| two nodes of 16 slots | 54.5, on 22.5 cores | 60.7 with one each, on 24.9; 61.1 with two, on 25.8 |
| four nodes of 8 slots, empty tasks | 118, on 18.9 cores | 127, on 23.3 |
| one node of 32 slots, typical tasks | 11.1 | 10.3; 10.5 with spinning |

So with empty tasks the threads buy 7% more tasks with 23% more CPU. With typical tasks they lost 5 to 7%: the loop needed only 45% of a core, but a burst started them, and they then stayed until the messages had halved.
That is why they now start at 80%, and end by the loop's own CPU time.

An earlier trial had a host that took about two cores away, and runs of like variants gave 31 to 49 thousand. It gave the profiles. The single look alone showed no gain there (32 µs a task against 31), though its function fell from
1.3 to 0.45 µs in the profiles. Empty tasks on one node rose from 63 to 76 thousand, with three threads and mimalloc.

## Other tests under forced threads

About 490 existing tests ran with `in-turns`, the fault run among them, on a host with a load average of 40 to 100. Three missed limits of wall time.

- `test_giving_up_many_awaits_takes_no_quadratic_time` took as long with threads as without, side by side.
- `test_a_dead_debuggers_catch_holds_only_its_first_match` then failed 8 of 16 times with them, and 6 of 16 without.
- `test_attach_covers_what_the_job_launches_later_and_no_other_job` failed 1 of 16 with them, and never without. In 72 timed runs each, no stop was lost, and the usual ones took as long.
  But a cold cluster's first stop took up to 7.5 s against 4.3, and the test waits for 5. The likely cause is that 40 forced threads on idle nodes each woke 14,000 times a second, on six cores.
  Naps now grow to 1 ms, and a thread spins only after work.

The fault run and the attach tests then passed under `in-turns`. With nothing forced, a node of 20 slots started its threads under empty tasks and two sessions, and had none a second after the load.
All 15,558 answers and 21 landings were right. That was one run of a development build, and no test repeats it.

## Wrong guesses

- I expected the loop to keep 9 µs of its 26 to 30. It keeps 13, with a flat profile. Functions that only read a record, such as `time_left`, take over 1% each. I read that as cache misses: 3,000 live tasks, 550 workers,
  and messages that another core has just written. These machines have no counters to show it.
- Each message is now freed by another thread than made it. `malloc` was 16% of the loop, and mimalloc about 7%. The rate rose by 1 to 4% with two other changes, which is not worth a second allocator.
- I took the limits on jobs and waiting processes for a brake. Doubling them gave nothing.
- Touching every payload of a batch first, so that the misses would overlap, gave nothing.

## What stands in the way

**2.5 times is above this machine's roofline.** That would be 94,000 a second, and 32 nodes that use all its cores do 78,000. The rest has to come from less CPU for each task.

To match the small nodes, the loop must fall to about 10 µs a task. It now runs, or waits for a core, 93% of the time. In order:

1. Ring threads hash the sample of each launch's arguments, build its `Spec`, and free ended tasks' payloads. The loop then touches no payload. About 15%, by the profile.
2. A task that stays on its node skips the `Run` and `Done` that the runtime sends to itself, and the second record. Perhaps 15%.
3. TLS and the coding of peers' messages go to a thread. That gives nothing on one node, and it was not measured on a large node among many.

Past about 25 cores of 0.1 ms tasks, only several runtimes help. Tasks of 1 ms already kept 27.6 of 32 cores busy, with the loop under half full.
