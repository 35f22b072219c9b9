# Large values: one copy, mapped privately

Subject: Refs and large values

**Problem.** Each task unpickled its own copy of a 100 MB table: 68 look-ups a second, 4.7 GB for 30 tasks, and production's p99 at 650 ms. A node dropped its copy after a second, and the owner sent every copy itself.

**On a node.** A result or a `put` keeps its large buffers beside the pickle, at aligned offsets. The node writes the value to a sealed memory file, and a message names the file. Each load maps it privately, so
arrays stay writable, a write is copied by the kernel, and nothing has to be undone between tasks. A read-only shared mapping, as Ray has, would have broken programs that write to their arguments.

- The worker opens the node's descriptor through `/proc`, and checks its inode. Passing descriptors needs a socket beside the ring, and an order between the two.
- Another thread writes the file, as 100 MB would stall the node's loop. Readers get the name at once, and wait until the file has its length.
- Receiving straight into the file would save a copy, but the value would lie at any offset, and arrays must be aligned.
- Past a budget the same file is made on disk. So is a client's, past 1 GiB.

**Plain objects** cannot be mapped. Sharing one unpickled object between tasks is wrong once any of them writes, and [69](69-script-classes.md) shows how such caches go. But a value that cannot change is safe to hand out again, and
so is a shallow copy of a dict or list of such values. A worker keeps its last two. Sets are left out, as a copy may iterate in another order.

**Between nodes.** A node's copy used to be a borrowed ref, which kept the owner's alive, so it could not be kept for long. A copy now holds no loan, and its source says when to drop it.

| how nodes pass it on | 100 MB to every machine |
|---|---|
| Whole values, each holder serving one node at a time (015748a) | Holders double with each transfer. On 32 one-core machines it took 13.5 to 15.5 s, and 3.2 to 6.0 s to one. That grows to 10 transfers for 800. |
| Pieces of 512 KiB, down a binary tree | Two transfers and a piece for each level, by reckoning. [Scale](../docs/scale.md) has what was measured. |

In a tree, a lost node stalls all that are below it, and they would all turn to the source at once. So a node that waits tells its children that it is alive, and only the lost node's own children ask.
The first design timed whole transfers at the source, and my guess of 20 MB/s was too high: a real transfer outlasted it, and was sent again.

**Not built** then. [252](252-values-of-8-gib.md) does both.
- Code travels as before, from the owner of the first task that needs it.
- Values are still limited to 256 MiB. A message is assembled in one buffer before anything can refuse it or send it to disk, so 8 GiB needs values to travel in parts.
