# Values that arrive together

Subject: Refs and large values

**Problem.** On 800 machines of 4 GiB, 24 clients each sent every node a table of 100 MB at a cold start, and the kernel killed 8 nodes for memory.

A node's budget counted a value only once it was whole. Each one that was still arriving was judged alone, and anything up to 256 MiB stayed on the heap.
So 24 of them took 2.4 GB there, and more while each was copied to its memory file.

| option | verdict |
|---|---|
| Fetch only a few values at a time | A node in the middle of a tree would hold up all below it. Not built. |
| Put every arriving value on disk | It slows the usual case, of one value. Not built. |
| **Those that are arriving share one allowance, and the rest go to disk** | Chosen. The allowance is half of the memory that is left. |

With 24 such clients and one node with `--memory 2G` on one host, the node's heap and memory files peaked at 3,165 MiB before and 1,744 after, in one run each.
That this was what killed the 8 nodes is likely, and not shown: the 800 did not run again. It does nothing about the time that 2.4 GB takes to reach each machine.
