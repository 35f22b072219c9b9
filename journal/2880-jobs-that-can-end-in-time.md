# In a rush, only jobs that can end in time

Subject: Scheduling, retries and cancelling

**Problem.** Twelve nodes on four busy cores ended 33% and 63% of saturation's work in time, against an aim of 80%. Cells and [the bound on waiting tasks](2642-a-bound-on-waiting-tasks.md) were the suspects.

## Where the work went

`hopstep bench --rush 5 --sessions 0` ran on an optimised build of 3f245687, on four cores of a busy host, once each for 10 or 12 s.

| nodes × slots | in time | the good jobs' p50, ms | CPU in task code; in the generator | new processes |
|---|---|---|---|---|
| 12 × 1 | 91% | 497 | 60%; 3% | 325 |
| 12 × 2 | **44%** | 643 | **30%**; 3% | **800** |
| 4 × 1, short tasks | 78%; 97% | 77; 86 | 47%; 11% | 167; 172 |

The cell had all twelve nodes, and refusing was cheap. The loss is in jobs that had begun. A busy node keeps [four under way for each slot](171-a-storm-of-forks.md), and starts four more a second regardless. Neither number knows the deadline.
By Little's law a job then takes four times its own CPU time or more. Once that nears the deadline most are late, and each late parent [costs a fork](1436-a-deadline-left-half-done-state.md), which slows the rest.
Shared cores make each job long. So does a job of 300 ms on a core of its own, so this is no artefact of the test.

## Options

The first five are [switches](2880-switches.patch) on 3f245687. Eight ran side by side for 12 s, on four cores each of a 32-core machine that lost about 6% of its CPU time to its host. A job is *pressed* once it has used a quarter of its time.
Saturation is found in 4 s, and came out far too low for the first figures of 12 × 1.

| a job starts | 12 × 1, % | 12 × 2, % | 4 × 1 with short tasks, % |
|---|---|---|---|
| as before | 142; 64 | 39; 38 | 21; 17 |
| only on a free slot | 158; 81 | 64; 26 | 12; 21 |
| beside a pressed one, only on an idle slot | 139; 71 | 59; 26 | 9; 12 |
| both | 148; 82 | 50; 53 | 49; 43 |
| beside a pressed one, one for each slot | 138; 89 | 53; 37 | 6; 13 |
| never beside a pressed one | 133; 75 | 61; 35 | 15; 16 or 17 |

None is good. My reading is that each lets a burst in: a parent frees its slot at once, and nothing is pressed until it is too late. A window that halves at each miss was not built, as jobs that hang would shrink it on an idle node.

**Chosen.** The jobs under way, over the rate at which the client's have lately ended in time on this node, must fit in a third of the deadline. An idle slot still starts one, at most every 10 ms. It holds only in a rush, and not for a client below its share.
Where four jobs for each slot fit, nothing changes.

The scene `rushes.rs` has one slot, and counts the share of its time that goes to jobs which end in time. It has no forks.

| a job's work, ms | 30 | 100 | 300 | 600 |
|---|---|---|---|---|
| before | 91% | 94% | 77% | **6%** |
| to fit in the whole deadline | 91% | 94% | 96% | 51% |
| in a half | 91% | 94% | 96% | 96% |
| **in a third,** as real jobs differ in size | 91% | 94% | 94% | 96% |

These real runs had the rule as a switch in one development build, with [fewer forks on a busy node](2822-a-busy-node-reuses-its-processes.md) on both sides. Each is one run of 10 or 12 s, on four cores of a busy host.
That build compared with the time that a job had left. It now takes the whole deadline, as an old job whose turn had come would hold up the queue.

| | in time, before; after | new processes | last late job, s after the rush |
|---|---|---|---|
| 12 × 1 | 96%; 108% | 310; 267 | 1.7; 1.0 |
| 12 × 2 | 57%; 75% | 614; 475 | 2.1; 2.0 |
| 4 × 1, `--steps-per-ms 40000` | 67%; 82% | 127; 70 | 1.4; 1.1 |
| 4 × 1, `--steps-per-ms 24000` | 95%; **69%** | 107; 95 | 1.9; **4.3** |

The last row's second run got 2.6 cores, against 3.4. The host took up to a quarter of these cores at times, but that was not recorded for it, so it is not explained.

The finished rule ran once, on 12 × 1 for 30 s: 97% ended in time, and the last late job came 1.4 s after the rush.

## What is left

- **Six slots on a core miss the aim.** Slots that seem idle start jobs for which there is no CPU.
- **Short tasks collapsed on the loaded machine,** to about a fifth, and this rule does not touch them. Their last late job came 3 to 5 s after the rush, though a job is dropped 1 s after its launch. So the generator was behind, [as before](1212-measuring-0.6.0.md#a-rush).
  At 3,400 jobs a second it takes 0.6 of a core. Half of its main thread is `wait` over all its open refs, a fifth `get`, and a fifth the launch.
- **A rush begins at its first miss,** so about its first second is lost.
