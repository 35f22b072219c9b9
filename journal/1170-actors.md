# Actors and resources

Subject: Actors and resources

## The problem

Of 43 public programs that use Ray Core (model-labelled, from reading them), 12 could run on hopstep. 22 use actors, and 16 ask for GPUs or other resources.
The path of an ordinary task was not to get slower.

## The design

An actor's life is a task that does not return. Its handle is a ref to that task's result, so loans count handles. A retry is a restart, and the attempt's number is the epoch.
A method's call is a task that its caller owns, so arguments, large values, results, cancels and back-pressure needed no new code.

Only the chosen side of each row was built. The others were rejected by reading the code, and have no figures.

| question | chosen | rejected, and why |
|---|---|---|
| How does a call reach the instance? | The instance asks for mail, as a task asks for a value, and gets up to 128 calls. A call's attempt never has a worker | Offering each call as a task. A worker has one live attempt, offers are reordered and taken back, and an interrupt ends the process. Async and threaded methods would each have needed a new schedule |
| Whose are a method's children and refs? | The instance's attempt's. So they are lent, and never get two later owners | The call's. A ref that the actor keeps would be handed on with every result |
| How does a caller find the actor? | It asks the handle's lender, which asks its own, once for each epoch | Asking the owner. That may be a client, to which most nodes have no route |
| When may it restart? | After its node has confirmed a `Stop`, or is evicted. With restarts left it answers only under a lease | After a lost channel, as tasks do. Other callers may still reach the old instance |
| Where are names? | At the oldest node, as a copy that owners restore | In the store, as the keys of saved jobs. That is the better design: it would keep a detached actor through the loss of its owner, and has no 2 s window. It needs a key that is freed at death, which the store lacks |
| Where are resources counted? | At the executor, before the queue. An owner picks at random among the nodes that declare them, and a task that has waited up to 100 ms is given back | Beside `memory=`, which is overcommitted on purpose when nothing else can run |

An ordinary task pays a test of `options.process`, which is `None`, at each seam, and a test of an empty map when a ref is freed.

## What was wrong at first

- **Order was kept for each calling peer, and not for each attempt.** A task's call that waited for an argument held back every task on its node, even the one that was making that argument.
  `test_a_call_can_wait_for_another_callers_on_the_same_node` covers it.
- **A creator took "no such name" for success.** The registrar told itself of a detached actor through its inbox, so the creator's look-up could come first. And a name's holder could end between
  a refusal and the look-up. Both were found by reading (model-made), and neither was reproduced.
- **The mailbox's bound counted running calls.** Four blocked puts of 17 MiB kept out the `get` that would free them. The bound now begins past the actor's concurrency.
- **A client's handle depended on each node that had lent it,** as its other refs do. Those are held by tasks that are retried, but a handle is kept. So the loss of a node whose task had long
  ended could end a live actor. A holder now asks where the actor is, and moves its loan to the client. An outside check (model-made) found this and the last.
- **`n0` is not always the oldest node.** The expected failure for detached actors passed, until its cluster was founded with one node and then grown.

## A first timing

One run of a development build, on one node of three slots and three cores of a busy host, for one second a phase. Every answer and each caller's order was checked.
Ray was not run beside it, so the aim of ten times Ray is not shown.

| phase | a second |
|---|---|
| One call at a time | 3,727 calls, p99 0.43 ms |
| Up to 1,000 calls in flight | 45,500 calls |
| 4 calling tasks and 8 actors, chosen by Zipf's law | 33,200 calls |
| Making an actor, calling it once and killing it | 82 actors |

## Not built

- Stepping in a session's own actor. Every actor counts as shared. `SharedActor` leaves no snapshot, and catches do not see methods.
- Actors in the simulation. Their faults are tested only on real processes, in `tests/runtime/test_actor_faults.py`.
- A detached actor that outlives the oldest node.
