# Eviction: heartbeats to every voter, and two rounds

Subject: Membership and draining

**Problem.** A frozen node must be reported within 5 s even if the leader freezes with it, and an evicted node must never
believe that it holds a lease.

**Heartbeats to the leader alone** were rejected on paper: a new leader knows nothing, so it needs an election (1.2 s) and
then 3 s of its own, and one cut link kills a healthy node. With heartbeats to all five voters the silence is already
counted when the election ends. The price is five connections a node; the leader of 800 idle nodes used 9% of a core and 45 MiB.

**One round is not enough.** A voter reports 3 s of silence, the node wakes and is answered, and then the eviction commits:
the node is evicted with a fresh lease. An expiry on reports would rest on the leader never stalling. Instead the leader
accuses, and a voter that still suspects the node *condemns* it and never vouches for that life again. A majority of
condemnations leaves no majority for a lease, whatever the delays.

**A voter must not blame others for its own trouble.** Its clock advances by at most 250 ms a tick, so a freeze is not
silence. If no leader has asked it for 2.5 s, it starts counting afresh; without that, healing a partition of all the
voters would evict everyone.

**Measured** on nine real processes (92d06e6), from the signal to the leader's log line, on a busy shared host:

| fault | evicted after | evictions |
|---|---|---|
| `kill -9` a node; twice | 0.20, 0.13 s | 1 |
| `kill -9` the leader | 1.07, 1.11 s | 1 |
| `SIGSTOP` a node | 3.01, 2.96 s | 1 |
| `SIGSTOP` the leader, a voter and a node | 3.01, 3.07 s | 3 |
| the leader and a node stall for 2 s | | 0 |
| three followers, all five voters, or all nine nodes stall for 6 s | | 0 |

And on seven nodes in network namespaces, dropping packets:

| cut | evicted after | evictions |
|---|---|---|
| between one node and the leader, 5 s | | 0 |
| a node cannot send | 2.6 s | 1 |
| a node cannot hear | 3.4 s | 1 |
| the leader cannot hear | 3.4 s | 1 |
| every link, for 1 s or 6 s | | 0 |

A node that cannot hear is caught because it sends a beat only once the last is answered.
