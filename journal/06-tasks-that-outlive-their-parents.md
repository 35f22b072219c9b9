# Tasks that outlive their parents

Subject: The marker, steps and `follow`

## The problem

An attach went down the tree of running tasks. A parent that launches a child and ends breaks that tree, so the child, a
*stray*, was never marked, never listed, and a pause could decide its `wait`. Holds had the same gap: a stray's pause did not
stop its grandparent's timeout, even in work that was marked from the start. The simulation had found this, and excused it.

## Finding strays

| option | verdict |
|---|---|
| A result says "I left children on this node" | Unmarked work pays, and the note has to be kept, passed up and withdrawn. |
| The job's owner hears of every node that runs a part of it | A message for each task, in the worst case. |
| **After the tree, the session asks every node** | Chosen. Two small messages a node, and no subscription where nothing is found. |

The sweep comes second so that a task which can be reached keeps its real ancestors. It waits 1 s at most. One sweep runs
at a time and the next takes all jobs that came meanwhile, because a catch of 1,000 tasks attaches 1,000 times.

**Asking each node once is not enough**, which showed on paper. A job in which each task launches the next and ends can hop
from a node that the sweep has yet to reach to one that it has passed. Sweeping until a round is quiet has the same hole. So a
node keeps the question for 5 s, and marks the children of any attempt of that job that ends meanwhile. Unmarked work tests
one empty map as it ends. `test_attach_catches_up_with_a_job_that_hops_between_nodes` is that job.

Nine attaches to an idle job on one host, by one session: 1.8 to 6.5 ms on 4 nodes. On 200 nodes the first took 179 ms, as it opens a
channel to each, and the rest 6 to 8 ms. More nodes were not tried.

It follows that a job lasts until its last task ends, and not only until its result is ready.

## Holds past an ended parent

| option | verdict |
|---|---|
| Keep a ghost of each ended parent, to pass holds on | A chain of 1,000 tail calls is then 1,000 hops, and the owner's record has to stay too. |
| The session, which knows every stop, publishes the held ancestors | An edit to every subscriber at each stop. |
| **The stray's owner tells all of its ancestors' nodes** | Chosen. The marker already lists them, and those that have ended ignore it. |

A stray that an attach found has no such list, since unmarked work records none. It gets the top-level task, which is certain.
Holding every shallower task of the job would cover the rest, but would stop timeouts that have nothing to do with it.

## What the simulation said

With its excuse removed, 200,000 seeds broke a promise four times. Two were faults that were there before, and are fixed:

- The rest of a caught task's job is marked as *passive*, and passive work did not wait for the session's list of survivors.
  A retried parent on a node that was new to the session launched the paused task again. The fault run had just reported the same.
- A pause that came after its session had ended, in a task that another session had since marked as passive, was never let go.

In a third the first attach had failed, which is a stated limit. In the fourth the check took a freeze and a kill 13 ms
apart for one silence.

A million further seeds found two holes in the sweep itself, twice in all. A stray's ref could be returned between the two halves
of an attach, so that neither found it; the sweep now takes any task that is less marked than its parent. And a catch's sweep could replace
that of a whole attach.

## Three more faults of attach and catch, from the fault run

- **`attach` returned too early.** A node reported its hop before its workers had the breakpoints, and 2 tasks in 100 ran past one just
  afterwards. It now ends with an edit, which tracers acknowledge.
- It sat out 4 s for a hop on a machine that was known to be dead. Each report now names the next peer.
- A catch was spent in silence if its task was lost before it stopped, or the session was out of reach.
