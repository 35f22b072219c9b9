# Fewer cold objects for each task

Subject: Speed and its measurement

## The problem

[1013](1013-what-a-launch-costs.md) had moved a task's hooks from Python to Rust, but Rust still did the same to the same objects. It made a `Turn`, set four attributes and two globals, and read six more.
Each is a miss after a switch of process, as every worker has its own copy. This is a release build's profile of `hopstep bench --size short`, on three nodes of one slot:

| % of all samples | CPython | our Rust | libc | kernel |
|---|---|---|---|---|
| workers | 52.4 | 7.6 | 5.1 | 6.4 |
| nodes | | 10.1 | 4.2 | 6.6 |
| the client | 2.5 | 2.2 | 0.7 | 1.5 |

Task code was 38%. No function of the worker's Rust had over 0.6%, but for `sleep`, with 1.25.

## What was done

- **A.** A turn is made when a pickle first asks for it. One flag says whether the client's state has anything to do. A task's context is entered by the C API, with no tuple.
- **B.** A fork server fills the holes in its heaps before it forks. A worker's new objects then lie together in fresh pages.
- **C.** The first 96 short strings that a process reads are interned, and their table takes one page. `sys.stdout` is looked at only after `sys` has changed.
  One `waitid` comes before the search of `/proc` for zombies. A launch pickles its arguments with no tuple or dict made for them, and the collector does not walk its refs.

## How to measure on a busy host

With a load of 40, clusters that took turns of 0.7 s could not show A at all: 0.995 ±0.03 in 12 rounds.
Clusters that ran *at the same time on the same three cores* could, and two copies of one build agreed within 1.3%. But they empty each other's caches, so that method overstates what a quiet host gains.
Builds were optimised, without LTO. The orders had a new seed, and every answer was checked.

| gain in 30 rounds: median, and the worst round | Kestrel's share in task code | empty nested tasks for each CPU second |
|---|---|---|
| A | 1.078 ±0.024, 0.94 | 1.17 ±0.06, 0.99 |
| A, a second copy | 1.065 ±0.016, 0.95 | 1.24 ±0.05, 0.90 |
| A and a trial of B | 1.100 ±0.023, 0.97 | 1.20 ±0.06, 0.93 |
| A again, later, at a load of 80 | 1.014 ±0.037, 0.82 | 1.14 ±0.07, 0.81 |
| A, B and C, beside that | 1.046 ±0.025, 0.90 | 1.18 ±0.06, 0.95 |
| **A, B and C, in 16 turns** | **1.045 ±0.015**, 0.98 | |

So B and C add about 3% to A, which is at the edge of the noise. C's parts were not timed one by one. The last build also had a few unrelated fixes.

## One client's launches

| bursts of 10,000, two runs in turn | before | after |
|---|---|---|
| Launches a second | 358,000 and 366,000 | 469,000 and 465,000 |
| µs of the launching thread | 2.62 and 2.55 | 2.07 and 1.99 |
| µs of the whole client, until the results are read | 11.9 and 12.2 | 10.9 and 11.4 |

A fifth of `.remote()` had been Python's collector, which walked the burst's refs. That was a surprise, as a ref shows it no object of the program's.
The aim of 675,000 is missed on this host. The check of state and settings was another fifth. Most of a client's time is in its runtime: misses in the tables of tasks and refs, and copies of messages.
A longer burst is slower: before these changes, one of 100,000 ran at 250,000 a second on a release build.

## Not done

The aims of 1.35 times on Kestrel and 3 times on empty tasks are out of the worker's reach: all of its Rust and libc is an eighth of the profile.
A value is still copied three times on its way in, and three on its way out. All copies in workers are 1.25%, some of them the task's own, so they were left.
Allocators were not tried a fifth time ([101](101-memory-on-a-tasks-path.md)).
