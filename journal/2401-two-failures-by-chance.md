# Two failures by chance, both the product's

Subject: Tests and their reviews

Both came up once, with several test processes on each core. This entry is model-made.

## Tasks waited behind an actor while another node was free

`test_a_resource_is_never_overcommitted_and_tasks_go_where_it_is_free` hung in 1 of 20 runs. A task that waits for a resource is sent back every 100 ms, and its owner draws a node again.

I first suspected a lost alarm, or a node that stayed marked as silent. But the waits had a long tail and no gap, and a fifth of the clusters never waited at all.
The draw was the least Fx hash of the task, the time and the node. Fx only adds and multiplies, so two nodes' hashes stay a fixed way apart, and each cluster has its own odds, anywhere from 0 to 1.

| hash | new clusters | slowest batch of ten tasks |
|---|---|---|
| Fx | about 160 | over 15 s in 3, and over 3 s in 16 |
| SipHash | 143 | 0.9 s |

## A catch missed a task that was already running

`catch` returns once the nodes have it. A worker hears of it on its control thread, which may have no core before the task raises. This cause was only read: it failed once, on Python 3.15.

| option | verdict |
|---|---|
| Each worker acknowledges a catch | One worker that holds Python's lock would delay every catch. Not built |
| **A task that has raised first reads what its node has written** | Chosen. A task that returns pays one test |

The file then passed 20 runs with four processes on each core. No test forces the race, and a ring thread that is late could still lose it.
