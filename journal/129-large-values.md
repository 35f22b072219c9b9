# Large values: one copy, mapped privately

**Problem.** Each task unpickled its own copy of a 100 MB table: 68 look-ups a second, 4.7 GB for 30 tasks, and production's p99 at 650 ms. A node dropped its copy after a second, and the owner sent every copy itself.

**On a node.** A result or a `put` keeps its large buffers beside the pickle, at aligned offsets. The node writes the value to a sealed memory file, and a message names the file. Each load maps it privately, so
arrays stay writable, a write is copied by the kernel, and nothing has to be undone between tasks. A read-only shared mapping, as Ray has, would have broken programs that write to their arguments.

- The worker opens the node's descriptor through `/proc`, and checks its inode. Passing descriptors needs a socket beside the ring, and an order between the two.
- Another thread writes the file, as 100 MB would stall the node's loop. Readers get the name at once, and wait until the file has its length.
- Receiving straight into the file would save a copy, but the value would lie at any offset, and arrays must be aligned.
- Past a budget the same file is made on disk. So is a client's, past 1 GiB.

**Plain objects** cannot be mapped. Sharing one unpickled object between tasks is wrong once any of them writes, and [69](69-script-classes.md) shows how such caches go. But a value that cannot change is safe to hand out again, and
so is a shallow copy of a dict or list of such values. A worker keeps its last two. Sets are left out, as a copy may iterate in another order.

**Between nodes.** A node's copy used to be a borrowed ref, which kept the owner's alive, so it could not be kept for long. A copy now holds no loan, and its source says when to drop it. The source
has each holder serve one more node at a time, so holders double with each transfer: 7 rounds for 128 machines and 10 for 800. Any failure or delay is made good by the source itself.

**Not built.**
- Passing chunks on before the whole has come. Only that would reach every machine in a small multiple of one transfer.
- Code travels as before, from the owner of the first task that needs it.
- Values are still limited to 256 MiB. A message is assembled in one buffer before anything can refuse it or send it to disk, so 8 GiB needs values to travel in parts.
