# Three ways past the arbiter

Subject: The marker, steps and `follow`

A `follow` is exact because every read of an unread result asks its arbiter. A million seeds and 150,000 storms at a285c48 had three
landings on a later reader, and two steps that stayed armed after their result was read. Each was a read that asked nobody.

## An adopted task's earlier read

The task had read the old ref. Its adopter's ref was unread, so a `follow` of it landed on the task's second read (seed 5334515).
The same went for arguments, which the adopter never hands out.

At the adoption the orphan's node now names the refs that the task has read or passed on, and the adopter claims those and the arguments.
A ref that was only passed on counts, as the child reads the old one, which no step can see. The `follow` then says that the result has been read.

## A read from the store

A followed result of a saved job is saved once somebody asks, and those who have asked are told its arbiter. If the asker only polled, a
second reader could take the result from the store first, and the step landed on the poller's next call (seeds 5272468 and 1005064819).

| option | verdict |
|---|---|
| Fail the step unless a reader is waiting as the result is saved | Exact, but no `follow` would reach a loop that polls. Not built. |
| Keep the arbiter in the store | Exact. It changes the stored format for a debugger's hint, and needs a write to clear it. Not built. |
| Tell every node, and wait for all to answer | Exact, but one silent node in 800 would hold up the step and the job. Not built. |
| **Tell every node before the result is offered to the store** | Chosen. A gateway passes it on to a client with the store's answer. |

It costs two messages for each node, for each step that follows a value into a job's result. Other steps pay nothing.
It is not exact by construction: the word can lose to the store's write if the link to a node stalls just then, and a node that joins later misses it.
A wrong landing also needs a poller and a second reader on that node.

## A read behind the store's claim

Saving a value claims it, and the step goes to the saving peer, which arms it again. Claims that come in between are passed on behind the step.
But when the arbiter was the saving peer, the step lay in its own inbox behind the next claim, and that reader passed (seeds 5484561 and 5272323).
The step is now handed over at once in that case.
