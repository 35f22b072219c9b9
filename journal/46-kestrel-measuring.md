# Counting all the CPU, and timing steps honestly

Subject: Speed and its measurement

## Whose CPU

The headline divides by all the CPU that the runtime uses, on one shared host and on 800 machines alike.

| option | why not, or why |
|---|---|
| Divide by the cores given | Meaningless on a shared host, and at any load below saturation. |
| The machine's `/proc/stat` | Counts other tenants. The host's load average was 50 to 100 while this was built. |
| The nodes' own metrics | The runtime would mark its own work, and could miss its workers. |
| **A task pinned to each node reads the node's process tree** | Chosen. It needs only the public API, and is the same code for one host and for many. |

A busy node runs that task late, so each sample carries its own clock, and the difference is scaled to the measured time.

**The first version undercounted by up to 15%.** It summed `utime` and `stime` from `/proc/PID/stat`. Those are rounded
down to 10 ms each. The guess was that rounding cancels between two samples, and it does for a process that is in both.
But 60 sessions start hundreds of debug workers inside the measured time, and each lost about 9 ms. Both methods on one
16-node cluster (55d7d1d has the first):

| moment | live processes under the nodes | by ticks | by each process's CPU clock |
|---|---|---|---|
| sessions starting | 198 | 9.5 s | 10.7 s |
| sessions running | 652 | 32.5 s | 38.2 s |
| debug workers reaped | 49 | 62.7 s | 63.7 s |

The error flattered exactly the runs with sessions. The benchmark now reads each live process's CPU clock, and uses ticks
only for reaped children, which the kernel sums before it rounds. One sample of all 16 nodes took 20 to 70 ms of CPU.

## Steps

- Production warms up before the measured time, and sessions do not: every first step on a cold node is in the figures.
- Engineers' commands follow a fixed seeded schedule, so a slow step does not lower the rate of steps.
- A failed command is timed as at least 5 s. Leaving it out would let errors improve the p99.
- A landing is checked after its job ends, against the ids that the task put in its own result. The debugger's word is
  never compared with the debugger's word.
- The first run with outages listed `MachineLost` errors as problems, and they filled all 20 places in the list. Under an
  outage they are the right answer, so now they are misses only, and the list is kept for what is wrong.
