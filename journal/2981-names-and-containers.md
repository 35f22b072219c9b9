# A host name says how others reach a node, not where it listens

Subject: Operating and security

**Problem.** With `n0:7411` in the cluster file, a node bound the name's first address. Debian and Ubuntu give a machine's
own name as 127.0.1.1, so no cluster formed, and the other nodes advised `--found`. `--listen n0:7411` was worse: it
advertised 127.0.1.1 too.

| option | why not |
|---|---|
| Warn or refuse | The most ordinary set-up would still need a flag |
| Listen on every interface for any name | A name that gives a private address would, after an upgrade, open a public one |
| **Every interface only if the name gives loopback, and does not say `localhost`** | Chosen. It changes only what could not have worked between machines |

The wildcard has the family of that loopback address. A machine that others reach only by IPv6 needs `--listen [::]:7411`.

## Containers

Three nodes ran, each as process 1 in network, mount, process and host-name namespaces of its own, with 64 MB of
`/dev/shm`. Each scene ran once: it stepped `into` and `follow` across nodes, and saved a job. No container engine was used.

| scene | before |
|---|---|
| A read-only root, a user with no name and no home, no new privileges | Held. A revocation warns that it cannot write `revoked.txt` |
| `cluster.json` and `node.pem` mounted one by one, read-only | Held |
| Both behind links in a read-only folder, as a Kubernetes secret has them | Held |
| Every node killed, and started at a new address under its old name | Held |
| A read-only `/dev/shm` | Held |
| A host name that the file does not list | It listened on loopback, and its last advice was `--found`. It now says what to give |
| An address that leads here only from outside | "Cannot assign requested address". It now says what to give |
| Process 1, in a group from outside | Held in an optimised build. A development build stopped at an assertion: `getpgrp` gives 0 there, which rustix takes for a non-zero id. It is no longer asked |

The unlisted name and the outside address could have listened everywhere by themselves. But a wrong `--name` looks the same, and a founder would then
start a cluster that nobody can reach.

## The review's other mismatches

| assumed | now |
|---|---|
| A worker may open its node's `/proc/PID/fd` | Not if Python has a file capability, which makes the node undumpable. The node makes itself dumpable, unless it is set-uid. The kernel still asks a reader for the same capabilities. Passing descriptors would need a socket beside each ring |
| A core's abstract name is unique on a host | Only in one network namespace, so containers all claimed the first core. The search now starts at the core that the node is on. Two such nodes claimed one core before, and two after, in one run each. They can still meet. The gain in speed was not measured |
| A global is its value | Not after 3.15's `lazy import`. Such a statement now ships its module, and the pickler resolves a proxy. A change to that module's state is not followed through a proxy: the task gets `StateError`, which advises `share` |
| `IMPORT_NAME`'s argument is an index | Found beside the last. In 3.15 it has two flag bits, which one of our two readers missed. So an import inside a function gave a needless `StateError` |
| Only hovers and watches are automatic | Only the console may run a `:` command |
| redb's header is fixed | Its version is pinned |
| A cgroup's limit is the node's alone, and the kernel ends one process | Not mended, and only read. The manual advises `--memory` |
