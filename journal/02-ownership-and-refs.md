# Who owns a ref, and how it survives

Subject: Refs and large values

## The problem

"A plain ref stays readable while its client lives and holds it", with no central directory. The hard case is a task
that makes a ref and returns it: its node owns the ref, the client holds it, and then the node dies. Ray answers with
`OwnerDiedError`.

## Options for a returned ref

| option | verdict |
|---|---|
| The client owns everything in its jobs | One process on every task's path. It also puts a laptop between a parent and its child. |
| A task does not finish until the refs that it returns have resolved | Simple, but `get(outer)` then blocks on the inner task, and a paused inner task would stall it. |
| Ownership moves, and the old owner forwards | Every borrower has to learn the new owner, just when the old one may be dead. |
| **The caller's owner becomes a second owner** | Chosen. |

The ref passes as an *heirloom*: with its value, or with its call and all that the call needs. The maker's node sees
the task through and sends the value on. The heir runs the call only if that node is lost first. Nobody else has to be
told, because of one invariant: **every ref that a task holds is owned by its own node or an ancestor's.** So the
maker's other borrowers are all below an attempt that died with it, and are being retried anyway.

The price is that a returned `put` is copied to the caller's node. That is what makes it survive.

## Counting

Sending a ref is a loan: the sender holds it until the receiver repays. No message raises a count that could have
reached zero, so no ordering between links is needed. Plain chains of loans were the first plan, and fail in one case:
a task returns a ref that it borrowed, and its node dies, taking the only link in the chain. So a receiver moves its
loan to the owner at once, which costs three small messages, and only for a ref that is passed on twice. Values given
as top-level arguments travel inline and need no loan at all, unless they are over 32 KiB.

A node stands in as the owner for a client's refs. Otherwise one `put` read by 800 nodes would have them all fetch
from a laptop.

## A lost owner is never an answer

A task that reads a ref whose owner is lost could raise, and its parent could catch that and return something. If the
parent is later adopted (see [04](04-adoption.md)), the fault would have changed a result. So the task never sees the
error: its attempt is given up, and whoever retries it supplies refs that work.

## One path for local and remote tasks

A runtime sends `Run` and `Done` to itself through a queue, and lends to itself. A separate local path would save a
clone of the call, and would double the cases in holds, claims and adoption.

## The agent is a module, not a crate

The starting design had the agent as a crate behind a narrow seam. Holds need every waiter, claims need every read and
adoption needs every verdict, so the seam came to about 30 hooks that read the runtime's own tables. A crate boundary
would have made all of those tables public. The agent is a directory that the `debugger` feature swaps for
`no_agent.rs`, which lists the seam in one screen.
