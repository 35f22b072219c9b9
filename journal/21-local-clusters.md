# How `hopstep up` finds ports, processes and readiness

Subject: Operating and security

`up` is run again and again on clusters in every state of harm, beside other clusters, and at 800 nodes. Each choice
below was argued from a failure that the other options allow. Only the chosen one was built.

## Ports

| option | why not |
|---|---|
| find a free port, close it, pass the number | another cluster can take it in between |
| each node binds port 0 and reports back | after a full restart no node knows where any other is |
| pass the listening socket to the node | a second way to start a node, used only by `up` |
| **bind with `SO_REUSEADDR`, never listen, and hold it** | chosen |

The kernel gives a held port to nobody who asks for a free one, yet lets the node listen on it. So every address is
known, and `cluster.json` is written, before any node starts.

## Processes

Pid files go stale, and vanish when a disk is wiped, which is just when `up` and `down` need them. So a node is found
by reading `/proc` for a group leader whose command line names a data folder in this cluster. Nothing is stored.

`down` sends `SIGKILL`. With `SIGTERM` each node would leave in turn, and the control group would be choosing new
voters and new owners for saved jobs while everything stopped. A crash of all nodes is a case that must work anyway.

A surprise: `down` took 0.05 s, but the pids stayed for 1.5 to 1.7 s more, as zombies that a container's init reaped
late. To a script that checks with `kill -0` they were alive, so `down` now waits up to 2.5 s for that too.

## Founding

A wiped `n0` must not start a second cluster with the same credentials. The first draft founded whenever a node had
nobody to join, which is exactly the state of a wiped seed node. Now only `--found` founds. `up` gives it only if the
cluster has never served, or if no node runs and no disk holds a store.

## Readiness

`up` asks every node whether it knows the present life of all the others and a full set of voters. Asking one node is
cheaper, but a client that then connected through another could send `options(node="n3")` work elsewhere.

## Measured

A shared 32-core virtual machine. Small clusters are a debug build, ten at a time, one run each.

| before `up` | nodes | seconds |
|---|---|---|
| nothing | 3 | 0.17 |
| one killed or frozen, or all stopped | 2, 3, 6 | 0.2–0.4 |
| the founder wiped | 3, 6 | 1.2–1.3 |
| every old port held by a listener that never answers | 2, 3, 6 | 11–14 |
| most voters wiped (1 of 1, 2 of 3) | 2, 3 | fails after 60, as it must |
| nothing (release build) | 100 | 1.3 |
| nothing, and then all stopped (release build, load average over 60) | 800 | 12.4 and 12.1 |

At 800 nodes, with fork servers and no workers, the machine's used memory rose by about 12 GiB, and no node was
evicted. `status` took 0.1 to 0.2 s, and `down` 2 to 3 s.

**The first try at 800 failed.** 157 nodes joined in 4 s, and then none for 220 s, with every core busy. The guess had
been that starting 800 interpreters was the danger, so `up` starts one for each core at a time. That part took only
seconds. The trouble was the crowd of waiting nodes: each asked up to 16 contacts again and again, and every contact
sent it on to the leader for another TLS handshake. Pacing `up` by joins would have hidden this until real machines
booted together, so it was fixed in the control group (92d06e6), together with cheaper keys (d4c148c).
