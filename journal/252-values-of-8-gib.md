# Values of 8 GiB, and code from node to node

Subject: Refs and large values

**Problem.** [129](129-large-values.md) left values at 256 MiB, as a message is put together in one buffer, and left code to come from its owner, one copy for each node.

| option | verdict |
|---|---|
| Every large payload becomes an object, and travels in pieces | Arguments, results, returned refs and values with refs inside would each need a second path, with loans and claims across it. Not built. |
| Raise the limit on messages | Large blocks grow by `mremap`, so nothing is copied. But a client on a large machine could fill a small node's memory. |
| The same, and a node that is short of memory puts it together in a file | Chosen (`protocol/src/spool.rs`). |

A value's pieces say its size, so the choice is made at the first. A message's size is not known, so it goes to a file at 256 MiB unless the largest message would fit in half of what is left.

Three things that were harmless at 256 MiB had to change with it:
- Freeing a value, or writing it to its memory file, takes long. From 32 MiB each has a thread of its own.
- A node that got a new child copied all that it had so far, in one turn. A late child now catches up by 2 MiB for each piece.
- All of a value's pieces were queued at once, so tasks and the tree's own orders waited behind them. Now 4 MiB wait at a time.

The pickler's file only counts once it is past the limit. So `put(bytes(9 << 30))` is refused in 0.4 ms, with its size.

One run with an array of exactly 8 GiB, on two nodes, checked by CRC. It was the development build on a busy virtual machine, where a sample of the time was mostly in `memmove` and the kernel.

| way | wall | CPU |
|---|---|---|
| `put`, and read by a task | 93 s | 145 s |
| as an argument | 99 s | 130 s |
| as a result, and `get` | 77 s | 90 s |
| `put` by a task, and read on another node | 65 s | 76 s |

An argument or a result is still one message, so other messages between those two peers wait behind it.

**Code** of 256 KiB or more uses the values' tree, as the encoding of its blob. A copy goes when its blob is swept. The tree used to take the source back as a parent once a child had it all, so nodes
that asked one after another were all served by the client. A client now serves only the first. To reach 32 nodes with a 10 MB function it sent 43.8 copies before, and sends 1.004 now.

**Small things.** A result that nobody awaited was written to a memory file before being dropped, and no longer is. A function's bytecode is scanned once, and not at each launch that passes it by value: such a launch went from 111 to 71 µs.

**Unread results.** A client's values past its budget queued for the disk without limit, so 5 GB of them left 2,616 MiB in the client. I had taken this case for flat, as it was on a quiet disk.
The client's thread now waits when four are queued, and keeps 1,194 MiB.

**One 100 MB array on 4 nodes** settles at 478 MiB, and passes through 770 to 885 while each node has both the pieces and its memory file. Writing the pieces straight to that file would remove the peak. It was not built.
