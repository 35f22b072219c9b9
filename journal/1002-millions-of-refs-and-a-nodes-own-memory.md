# Millions of refs, and a node's own memory

Subject: Memory

**Problem.** On 0.5.0 a parent with three million children stalled its node for 3 s and started three to five times. Saved jobs that waited made a node's heap twice its `--memory`.
Those figures are from an earlier model-made study, and were not measured again. This entry is model-made too.

## Refs

By reading, four things grew with the number of refs inside one turn: doubling the table of objects and each worker's grants, three scans of all objects at the loss of any peer,
releasing all that a dead worker held, and a whole ring of messages. An object also took about 250 bytes, in a table that can be under half full.

Only the last option was built. The sizes of the others are computed.

| option | verdict |
|---|---|
| Hash tables in shards | No long rehash, but all shards double together, and 400 bytes a ref stay |
| A B-tree of boxed objects | An allocation for each task, and 280 bytes |
| Shards in mapped files | Needs an allocator of our own, and the scans would read the disk |
| **Pages of 32 consecutive ids under a B-tree, and a shelf** | Chosen |

The first 7,168 refs are in the same hash table as before, so an ordinary task pays a few tests for an empty map. Further ones pay a B-tree lookup. Past 250,000, a value that names no other peer and has no waiter
is shelved in about 72 bytes, with up to 23 bytes of value inside. A reader gets the whole object back for one turn, so no caller changed. Scans skip the shelf.
What a dead worker or peer held is released 2,048 refs at a time, and a turn takes 1,024 messages from workers.

**My first version shelved from 7,168 refs.** Reading a shelved ref then cost its node 7 to 20 µs in a development build, which a client with 100,000 tasks under way would have paid for each. Hence the higher bound.
It had no bound on messages either, and the parent's dropping of its list made turns of 170 ms.

## Memory

The node's heap and its memory files now lower what is left, as they do in a container. So they can cost a task that would have fitted: a node with 512 MiB and 180 MiB of values ends a task of 380 MiB.
A waiting job's arguments and code share the budget of values, and go to packs on disk past it. `sysinfo` 0.40 reads the limit of the process's own cgroup. Its test uses plain files in a mount namespace, and no real cgroup.

## Figures

A development build on three cores of a host with a load average of 70 to 100, one run each. No release build was measured.

| run | result |
|---|---|
| A parent with 3,000,000 children, on four nodes of 1 GiB, with the first version | It started once. Its node's heap reached 435 MiB, and another client waited at most 0.44 s. It took 199 s |
| Its turns of over 10 ms of CPU | 3,509, with a median of 15 ms and a longest of 174 ms |
| 6,000 saved jobs of 200 kB, on nodes of 512 MiB | Their node had 284 MiB, and its heir 375 MiB. The heir's longest turn was 135 ms |

## Not done

**No turn over 10 ms is not reached,** and ten million refs were not run. These still go through a whole list in one turn:

- a `get` with a timeout, a client's `get`, and a `wait` that earlier ones cannot answer;
- a call with a million ref arguments, or a value with a million refs inside;
- the loss of a peer, for refs that are pending or borrowed;
- taking over a dead node's jobs, which writes them to disk as fast as they come.

**A client with no table is still held up by others' tables.** Beside 24 tables of 100 MB, on four nodes that shared three cores with all 25 clients, it waited 22 s in one run and 37 s in another, and most jobs did not end.
Every node stayed within its memory. The cause was not traced, and the study asks for six cores. A `wait` on a long list now copies it once in place of three times, which was not timed.
