# Why marked tasks started late

Subject: The marker, steps and `follow`

**Problem.** Three checks had seen marked tasks start 5 to 9 s late, and none traced it: after a restart of every node ([1090](1090-an-outside-check-of-zones-deadlines-and-clocks.md)),
on a node that had just come back (1190 in c4ba149a), and on one full machine (1151 in c4ba149a).
This entry is model-made. It reproduces two causes. The old records were not read again, so which cause explains which sighting is an inference.

## A wrong guess: priorities

A worker exits at nice 19, and debug workers exit often. I expected one to be preempted while it held a lock that the fork server's next `fork` needs.
On one core with six spinning tasks, three engineers opened 716 sessions in 25 s. The median start took 0.06 s and the slowest 0.13 s.
In 334 samples of the kernel's stacks, exiting workers only waited to run. This kernel does not preempt itself, and another might differ.

## 1. A marker named a dead gateway

A marker says through which node its session can be reached. That was fixed at the launch, and every descendant inherited it.
Once that node had died, each node that was new to the session sent its `Subscribe` nowhere. It asked the voters' directory only after 1 s of silence, and then once a second.
So a job lost a second at each hop, for as long as it lived. A node that has just restarted is new to every session.

| option | verdict |
|---|---|
| Ask the directory sooner, always | Hundreds of nodes would ask whenever a session is slow, and it needs the voters. Not built |
| Send through whoever sent the task | A client relays nothing, and its gateway may not know the session. Not built |
| **The sender puts in the gateway that it knows now** | Built. It is subscribed, so the session has told it of each move. It costs a marked task a lookup |
| **A hint that names no live node is ignored** | Built, for a saved job's stored marker. The directory is then asked at the next tick |

Six nodes of two slots ran six loops of plain jobs and nine sessions, on three cores of a busy host. Each job is a parent and a child. All nodes were killed, and started again after 0.3 to 7 s.
These are the seconds from the restart until the last job that it had held up ended or stopped, in four rounds of development builds. The two changes were not timed apart.

| | plain | marked |
|---|---|---|
| before | 1.9, 2.1, 2.3, 2.1 | 4.2, 4.1, 4.3, 4.1 |
| after | 1.4, 1.3, 1.4, 1.3 | 1.8, 2.1, 1.9, 1.6 |

The first row's copy of the package had stale bytecode, so compare within a row: marked work was 2.0 to 2.3 s behind, and is now 0.3 to 0.8 s behind.
A client and a session that both move still find each other through the directory, which I take to be the rest.

## 2. A debug worker waited for another task's import

Once one task of a version has imported a library, [every new worker of that version waits](230-one-import-for-a-node.md) for the fork server that imports it, for up to 60 s of that server's CPU time.
Production has warm workers meanwhile, but a session's first task on a node always needs a new one. A node that has restarted must import again, and on a full core the server gets one share of many.
The clue came from another model's record of 16 starved nodes: for 9 s no new worker of one version ran on a node, while its old ones did.

| option | verdict |
|---|---|
| Debug workers never wait | Every session would begin its own import of pandas on a cold node. Not built |
| They wait 1 s at most | One that needs the library gives way after 0.1 s of importing, and its successor would do the same each second. Not built |
| **They wait 1 s, or for as long as it takes once a worker of their session has begun that import** | Built. At worst a session wastes one start on a node |

With a library whose import never ends, a marked task that does not need it had not started after 90 s. Its worker is now forked about 1.3 s after the import begins.

## 3. A slow node stayed a session's warm node

This was found by reading. Production leaves [a slow node](1061-a-machine-that-is-alive-but-slow.md), but a session kept sending it steps. It now leaves one whose workers are slow beside the others' and take 25 ms to answer,
which is about what a fork costs elsewhere. A slow round trip alone does not count, as busy nodes have those. It has a scene, and was not timed.

## Left

A marked task that needs a library waits for its import, and one that is pinned to a full machine waits for that machine's CPU.

**Tests.** `crates/sim/src/scenes/turns.rs`, `tests/debugger/test_late_starts.py`.
