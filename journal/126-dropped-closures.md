# Dropped closures

Subject: Pickles, errors and a script's values

**Problem.** A worker kept every function that it had loaded, as a blob and unpickled, and its node kept the blob for it. 200 closures over 5 MB each left 2,971 MiB on one slot.

| option | verdict |
|---|---|
| The client tells the nodes when it drops a function | It does not know which nodes have it. Not built. |
| Replace the worker past a size | Loses its warm state, and a large function that is in use would replace it for ever. Not built. |
| Drop the least recently used past a fixed budget | Three large functions used in turn would be unpickled for every task. |
| The same, but the budget grows by each function that comes back | Chosen. It starts at 8 MiB, and stops at 1 GiB. |

A function is in a cycle with its globals, and sizes do not prompt Python's collector, so a worker collects after a drop.

Client, node, fork server and worker together now have 172 MiB after 200 closures, and 176 after 2,000, as resident sizes.
