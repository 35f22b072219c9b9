# Tapes: what a recorded task leaves, and what that costs

Subject: Records and copies

A model-run trial on a pricing service found a hang and a rare exception within a minute, but had no way to find a wrong price in one order of 500. A job that succeeds left nothing.
The aims were one branch when off, 5% of the Kestrel number with every job recorded, and 1% with one in a hundred.

## Who writes the tape

Two bits in the tenant's flags ask for it, so a call is no larger on the wire, and children and saved jobs inherit them as they do the user. Only the second option below was built.

| option | for | against |
|---|---|---|
| The node tapes its replies | It shares their bytes, and copies nothing | A seam in every request and launch on the node's one thread. Clocks still need the worker |
| The worker tapes what it reads, and sends that once as it ends | One piece of code for recording and for replay. The work is on the task's core | A small value that a `get` read is copied back to the node |

The node adds what it has anyway, by reference: the call, its arguments' values and the verdict. Large values and code are held once by id. A tape costs one more message in the worker's ring, and none between nodes.

The ring has no index. A question reads all of it, which keeps a hash table off every task's path. With three full rings, `hopstep jobs --finished` took 0.38 s in all. Each of those nodes had 282 MiB resident, for a budget of 256.

## Keys, not an order

A single ordered script breaks when a fresh process imports what the warm one had, or an event loop takes another turn. So each entry has a key: a `get`'s refs, a launch's id, or for a clock the calling function and line.
A clock whose entries have run out goes on from its last one, so that a wait still ends.

`random` is taped by each generator's state at its first draw, 2.5 KB of words, so a million draws cost no more. Reseeding would be smaller, but would change a program that seeds it. numpy's global generator cannot be hooked, so its state is taped as each task begins, and pickled again only when its words have changed.

## The cost

Three nodes of one slot on three cores of a host with a load over 40, an optimised build without LTO, a closed loop and no sessions. Every answer was checked. The runs alternate on one cluster, so the later ones have full rings.

| size, recorded | tasks/s per core | share of CPU in task code, % |
|---|---|---|
| short, none | 2126, 1640, 1917, 1964 | 34.9, 31.0, 32.6, 33.3 |
| short, 1 in 100 | 2013, 1859, 1959, 2018 | 34.3, 32.5, 33.2, 33.4 |
| short, all | 1922, 1831, 1715, 1872 | 33.2, 32.4, 30.7, 32.0 |
| typical, none | 393, 410, 423 | 64.5, 65.3, 66.5 |
| typical, all | 404, 409, 422 | 65.0, 65.0, 67.0 |

By the medians, recording all costs short tasks 4.6% of the rate or 2.2% of the share, and by the best runs 9.6% or 5.1%. The noise is larger than either aim, so they are likely but not shown. A quiet machine should settle it.

Off is one branch at each seam, and not one in all: a task has about eight, and each launch, request and message a few more. That was not measured against the code before.

## What a missing tape can say

No node notes where a child ran, which would cost the owner something for every task. Each node notes instead which nodes it has seen lost, and when.
A missing tape is `MachineLost`, with their names, if any was lost since its parent began. So after a loss, a job that was never recorded gets that error too, and its text gives both reasons.
