# The node's loop and its processes

Subject: Workers and their processes

## One turn is one poll

The driver is a single function that tokio polls, not a `select!` over channels. A turn reads the control group, then
the network, then every ring, settles the runtime, and flushes once. Batches come from doing more in a turn when more has
arrived, so nothing is ever delayed to make one.

The timer is only ever moved earlier. A deadline that moves later, as nearly all do, costs one early wake-up at most.

## Measured

Release build, one node with 4 slots, the 17-task nested job with empty leaves and 64 jobs in flight, from one client.
The 32-core machine was heavily shared (load average 60 to 95), so these are floors.

| measure | result |
|---|---|
| tasks a second, four runs | 49,000, 61,000, 71,000 and 87,000 (the last partly under `perf` and `strace`) |
| the node's CPU for each task, first three runs | 7.3 to 8.2 µs, or about half a core |
| system calls in the loop | `futex`, `writev`, `recvfrom` and `epoll_wait`, about one of each for each turn |
| wake-ups when idle | 4 a second in the loop, and 39 in the control thread of a leader |
| one task at a time, client to worker and back | p50 120 µs, p99 480 µs |
| `hopstep.init()` with no cluster; its first result | 0.16 s; 0.20 s from the start |

The top of the loop's profile is the kernel waking and switching threads (21%), then `malloc` and `free` (about 9%), then
`memmove` (6%). The driver and the rings together are about 5%.

A 100 MB argument takes 0.9 to 1.2 s to reach its task. The suspect was the 256 KiB ring, with its 400 hand-overs. The
profile showed copying and page faults instead, as each stage puts the value in fresh memory. With
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1` and the same ring, an echo of 100 MB fell from 1.9–2.7 s to 0.6–0.9 s. So the
ring was left small, and the gain is to be had from fewer copies or huge pages. The node held 7 MB again afterwards.

## Workers are the fork server's children

Only a parent can signal a pid and be sure whose it is, so the node asks the fork server to kill. That also orders a kill
after the start that it undoes. The other way was to pass a pidfd to the node, which would let workers outlive their fork
server, but with no exit status and nobody to reap them.

Each process asks the kernel for `SIGKILL` when its parent dies. End of file alone is not enough, since a frozen process
never reads it. The price is that a fork server's death costs all of its workers, and their tasks are retried.

## An evicted node runs `exec` on itself

Rebuilding in place would be quicker by one interpreter start. But it is only right if every thread, socket and file lock
of the old life has been let go, in three crates, for ever. `exec` makes that so by construction, and keeps the pid, which
`up` and systemd both watch. Freezing a node until it was evicted, thawing it and seeing it back took 3.2 to 3.4 s in all,
of which 3 s is the silence.
