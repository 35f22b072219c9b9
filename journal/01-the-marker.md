# How debug context travels

Subject: The marker, steps and `follow`

## The problem

A step has to cross machines in two directions: down a call (`into`) and up a result (`follow`). Production runs
the same functions at 40,000 tasks a second, so whatever carries a step must cost unmarked work nothing. Any serial
central part would have 25 µs a task.

## The call path

| option | cost to unmarked work | why not |
|---|---|---|
| Each task asks a shared store "am I debugged?" | a round trip, 1.2 ms between small machines | Breaks the promise of no cost outright. |
| Breakpoints are pushed to every node and match by function | a lookup a task, and a tracer in production's workers | Production runs the same functions, so it would stop. |
| A flag in the submission, and a meeting in a store (Ray) | one branch | The flag says *stop* but not *whom to tell*, so the debugger polls: 1,015 ms a step. |
| **A marker in the submission that names the session and the route to it** | one branch, one byte | Chosen. |

The marker holds the session and its gateway, the task's *place* in its job, its lineage, and for one hop a step
token. The starting design also had a breakpoint version in it. That turned out to be needless: an edit returns only
once every subscriber has it, and a node that subscribes later gets the newest, so no marker can be ahead of a node.

The lineage (each ancestor's attempt, frames and a short snapshot of variables) makes a marker far larger than the
few dozen bytes first planned. The alternative was to fetch frames from the ancestors' nodes when asked. That fails in
the very cases that matter: a parent that has moved on, returned the ref, or lost its machine. Only marked work pays,
and variables are dropped past 16 hops.

## Every way that a result can be read

| way | is it a read? | where it is noticed |
|---|---|---|
| `get` in a task, on any of its threads, or `await ref` | yes | the node, before it replies |
| `get` of a list | yes for all, or only for the first error in list order | the same |
| a top-level argument | yes, when the task starts | the executor, before it offers the task to an idle worker |
| `get` in a client | yes; it stops only under `hopstep debug` | the client's own runtime |
| a saved job's result or argument going to the store | yes, as by a client | the node that seals it |
| an exception as an argument | no: the task fails without running | nowhere |
| `wait`, a ref inside a container, returning a ref, the debugger's display | no | nowhere |
| a copy already cached on a node | yes | the copy keeps the arbiter's name |

All of them pass through one function, `hand_out`.

## The return path

| option | why not |
|---|---|
| A flag on the value (Ray) | Every reader stops, and one that has a cached copy never learns of it. |
| The session arbitrates | Every read in marked work waits for a laptop, and for 15 s if that sleeps. |
| The owner arbitrates, and the role moves with ownership | Needs a hand-back when the heir drops the ref while the maker's children still hold it. |
| **The value names its arbiter, and the role never moves** | Chosen. |

A marked result carries one peer id. A reader sends that peer a claim and waits. The first claim takes the token, and
after it the value is marked as read and needs no more claims. Usually the reader's node is the arbiter, so the claim
never leaves the process. An heir keeps its loan from the maker for as long as it holds a marked ref, so the
arbiter's record is there for as long as anyone can read. If the arbiter dies, nobody knows whether the result was
read, and `follow` says so. An unmarked value has one bit, *handed out*, which gives the same answer after an attach.

## Ray's 21 holes

| # | hole | here |
|---|---|---|
| 1 | the first child on a line is always taken | The line's launches are held at their owner until it is known whether the target is unique. |
| 2 | actor calls take no marker | There is one launch path, and no actors. |
| 3 | any thread can take the flag | State is kept for each attempt and thread, never for a process. |
| 4 | the parent raises, and the flag stays | The end of an attempt ends its step and frees its held launches, however it comes. |
| 5 | the child never starts | Its owner reports where it has got to, and fails the step when it lets go of the task. |
| 6 | many readers all stop | One token, taken by the first claim. |
| 7 | an argument is not seen as a read | See the table above. |
| 8 | an exception is raised before the flag is seen | The claim comes before the reply, whatever the outcome. |
| 9 | only the first result is marked | All are armed, and the first read disarms the rest. |
| 10 | nobody reads it | Freeing an armed object reports it. |
| 11 | a retry pauses with nobody watching | A retry drops the step token, and asks the session first. |
| 12 | timeouts run on | Holds: [03](03-holds.md). |
| 13 | a crash during a hop goes unseen | Agents name the peers that a step depends on, and the session probes them. |
| 14 | polling goes on after `continue` | Nothing polls. |
| 15 | `get` with no earlier hop | The token names its session, so the landing goes straight there. |
| 16 | any engineer follows any hop | The marker names one session. |
| 17 | a dropped client holds workers for ever | A session that is silent for 15 s has ended. A pause holds a thread, not a slot. |
| 18 | stale rows | Stops live in the session, and go with their attempt or their machine. |
| 19 | the menu's numbers are wrong | Stops and tasks have stable ids. |
| 20 | open ports | One authenticated connection, to any node. |
| 21 | the driver has a lesser debugger | A client is a runtime with an agent, and its script is an attempt like any other. |
