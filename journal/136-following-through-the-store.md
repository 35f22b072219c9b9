# Following a result through the store

Subject: The marker, steps and `follow`

## The problem

Saving a value counted as a read by a client. So `follow` failed on `submit(consumer, ref)`, and on a task's `submit(f).result()`, though a task read both.
The store cannot keep an arbiter: any node may answer from it, and no task may check it for debugging.

## Options

Only the last of each was built.

| direction | option | verdict |
|---|---|---|
| Into a job | Take the step at `submit`, and stop the top task | Wrong for a ref in a container, and if the submitter reads the ref first. |
| | **Send the arbiters beside the job, each with a loan** | Chosen. The job's readers claim as any others do. When the job drops the ref, the loan ends, and the step says so. |
| Out of a job | Tell only those who are watching as it ends | A task that asks later reads from the store, and the step waits for ever. |
| | **Save a followed result only once somebody asks** | Chosen. Until then the store names the owner, so the reader comes there. The owner becomes the arbiter, and lends to its watchers. |

No result has been acknowledged while it waits, so none can be lost. If the owner dies then, the job runs again, as it may at any time before it is saved.

## What failed

The first build leaked in 2 of 4,000 seeds. The owner had borrowed the job's ref from its watcher, and then lent it back. It now repays that loan first.

The old arbiter also took the save for a read, so a reader on its node was missed, and the step landed on a later one or on none. It now passes claims on to the job's owner.

## When nobody asks

The step waited for ever, and the simulation excused that. A handle is only a job's id, so no count says that the last one has gone.

| option | verdict |
|---|---|
| A time limit | Fails a reader that is only slow. |
| Wait while the submitter or its ancestors live | Misses a retry, and a child that was given the handle. |
| **Wait while the session has any marked work** | Chosen, and the only one built. The session asks its subscribers at each round. |

With the excuse gone, 6 of 20,000 seeds still failed. An asker had given up, and the result was being kept 60 s for its next poll. That counts as unasked too.

## What is left

- A second reader that asks the store between the save and the first reader's claim is not seen.
- A paused task of the session keeps such a step waiting, even if it could never have the job's handle.
