# Large values

Subject: Refs and large values

## A hang came first

The first run of `benchmarks/wide.py` never finished 200 echoes of a 1 MB array, and one node grew to 7.7 GB. A busy
worker is offered its next tasks early, and each offer copies its inputs into the ring's queue. While the worker reads
them it looks stuck, so they are taken back, offered again and copied again. A task with over 32 KiB of inputs is now
never offered early (b8d3c89). No test had sent more than a few large values at once.

## Copies and page faults

An echo of 100 MB filled 16 fresh buffers, and a fresh buffer costs far more in faults than in copying.

| embedded node, three echoes in each of three alternated runs | ms |
|---|---|
| at first | 1,680 to 2,050 |
| decoded values share their batch, and pickles are written in place; huge pages switched off | 1,240 to 1,480 |
| the same with huge pages (bb0452a) | 420 to 510, **and one of 860 and one of 1,990** |

Large blocks are mappings of their own, with huge pages. Python allocates the unpickled `bytes` itself, but
the unpickler hands that memory to the file's `readinto` before touching it, which is where the advice is given.

The slow runs are real, and at worst a first `put` and `get` took 700 ms where small pages took 190. The kernel had no
compaction stalls. My reading is that this virtual machine gives free 2 MiB blocks back to its host, so a huge page is
often one that the host must fault in too. Huge pages stay, since they won seven echoes of nine by a wide margin.

Large first meant 4 MiB, which also caught a client's growing tables. Its first fan-out of 100,000 took 911, 916, 798
and 661 ms, against 837, 894, 476 and 556 with 32 MiB, and the echo was no worse. The starting build took 675, 628, 478
and 504, so some loss remains, and I did not find it.

## One value, many readers

| problem | change | before | after |
|---|---|---|---|
| The owner encoded a copy for each node: 100 MB read on 8 nodes, 3 runs | A batch holds the value itself (d434092) | 900 MiB in the client, 2.5 to 5.8 s | 211 MiB, 1.7 to 2.1 s |
| A worker got a copy for each task: 10 MB read by 200 tasks, 2 runs | Both ends of a ring keep the last four large values (84c4e52) | 3.5 ms a task | 1.0 to 1.2 ms |
| Each saved job carried the client's whole code bundle: 4 clients, 2 runs | Only the first on a channel does (7617301) | 8,900 to 9,400 jobs/s | 9,400 to 9,700 |

The last was measured with a bundle of a few small files. It matters for a project with megabytes of source, which was
not timed.

**Not built: sealed memory files and out-of-band buffers.** Arrays would then be read with no copy at all, where each
task now makes one. But the pickle would no longer be whole, and the debugger compares and shows pickles. Passing
descriptors would also need a second ordered channel beside the ring. An owner still sends a value to each node itself,
so reading on every node takes time in proportion to the nodes.
