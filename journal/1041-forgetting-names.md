# Forgetting names

Subject: Membership and draining

## The problem

The roster kept every name for ever, in one row that each change copied and wrote whole. Every joiner and every client was sent all of it. An autoscaled cluster got slower with each machine that it had ever had.

## What is forgotten

| option | verdict |
|---|---|
| A name goes when it leaves cleanly | An autoscaler's machines are often killed. And `node=` must still run elsewhere while its machine restarts. |
| A name goes after some time | A burst of names is unbounded. A job that names a broken machine would begin to fail on some later day. |
| **The oldest go, once more are lost than 100, than are live, and than the cluster has shrunk by** | Chosen. A lost zone is listed whole, and a cluster with fixed names forgets none. |

The leader commits `Forget(index)`. Doing it while an eviction is applied would make an old log give different rosters under two releases.
The peak size is only in the leader's memory. So a cluster that has lost most of its nodes, and then changes leader, lists only the latest.

## Three traps

- **A name comes back with incarnation 1,** and a client that remembers its fifth life ignores it as old news. I first meant to compare log indexes, but an interim group and its successor share an era and not a log.
  So lives have a `number` across all names, which is handed over between groups.
- **A node's copy misses both a death and its forgetting.** It is then sent the whole roster, and ends what is not listed.
- **So does a suspended client.** An unlisted life may also be one that its new gateway has not yet heard of. The gateway says up to which number it has heard of all.

Runtimes keep the names that they have seen, about 200 bytes each, so a running client's `node=` keeps working. A new client is refused a forgotten name. A saved job that is taken over is not.

## Figures

Five nodes stay, and 1,000 names join and leave in batches of 50, in a network namespace of their own. One run each, on a busy host. 0.5.0 is a release build, and the other a development build.

| | names listed at the end | kB on the network for a join and leave: first batch; last | kB for a client's `init`: first; last |
|---|---|---|---|
| 0.5.0 | 1,005 | 55; 127 | 16; 100 |
| now | 106 | 67; 67 | 18; 17, and up to 27 between |

I did not find out why the first batch costs 12 kB more than it did. A member has grown by only about 10 bytes, and the slower build may batch its news differently.
