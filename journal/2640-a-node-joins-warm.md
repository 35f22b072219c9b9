# A node gets warm before it takes a client's tasks

Subject: Scale

**Problem.** A task that is the first on its node waits for the code, for each table, for its libraries and for a fork. With pandas that is a second of CPU, and with a table several seconds.
While it waits its parents do too, each in a process. So placement that keeps a client to a few nodes needs a way to add one at no task's cost.

## Design

A peer shows the node one task like those that will come. The node fetches the code and the values, starts one process, and says that it is done. After 30 s the asker takes that for granted.

| which libraries does it import? | verdict |
|---|---|
| All that the code names | A client names much that its tasks never import, and a worker may start only with what its code would import ([125](125-warm-starts.md)). Not built. |
| Let a worker import the task's modules, as a debug worker does ahead of a step | That runs the user's code with no task to blame. Not built. |
| Nodes tell the client what they have learned, and it passes that on | Every node would write to every client, for the few that grow. Not built. |
| **Ask a node that has run the code** | Chosen. Its *lesson* is the imports of that code's warmest worker, and the variables that they were made under. It includes what a task imports only as it runs. |

A teacher that is silent for a second is done without. The lesson goes to a fork server, which takes only installed modules and tests each as before.

| which values does it fetch? | verdict |
|---|---|
| Every large value that the client holds | A client with a thousand parts of a data set would send them all to each node. Not built. |
| Those of the task that was shown | One part would go to a node that never reads it. Not built. |
| **Those of them that two nodes have fetched already** | Chosen. |

A node that is short of memory or of processes does none of this, and answers at once.

**Tests.** `crates/sim/src/scenes/warming.rs`.
