# What a retry repeats of an id

Subject: Adoption and second copies

## The problem

A retry's refs had other ids than the lost attempt's. So a paused task that had kept a ref's text could not be adopted, and ran twice. One that was adopted
had a `set` of refs in another order than its new parent, which is a wrong answer. Each had a failing test on real processes.

## Options

Only the last was run.

| option | verdict |
|---|---|
| A label beside the id, in every pickled ref | It changes the stored format, and makes every ref larger. |
| The retry's ref takes the old text at the adoption | The retry may have taken its own ref's text by then. |
| Every retry repeats its refs' text | The least code. But a worker's cache that is keyed by `repr(args)` would give a retry the lost attempt's value, in production and with no debugger. |
| Text by a digest of the call | It would survive a retry that launches in another order. But every launch and `put` would hash its bytes. |
| A first attempt derives its ids from its own, so that all work below a retry repeats | Ids would be unique only as long as no task ever has two attempts with one number. |
| **A hash that every retry repeats, and text that is repeated only above a paused task which has kept some** | Chosen. |

## The design

The ids that an attempt mints keep their 16 bytes, so nothing stored changes (`Mint::for_attempt` in `protocol/src/ids.rs`).

| part | bits | from | is in |
|---|---|---|---|
| The place | 32 | The job, and the turns of the launch and its ancestors | `hash`, the text and the id |
| The series | 63 | The node and the attempt's ticket, or those of the lost attempt if the session says so | The text and the id |
| Unshown | 30 | Zero, or the node and the ticket if the series is repeated | The id: `==`, `hex`, `binary` and `task_id` |

So with no debugger a ref's text is its id. Attempts on one node never share a series. Two on different nodes do with a chance of 2^-63, and their places must then meet too.
A repeat never has the first attempt's ids, and two repeats of one attempt share theirs with a chance of 2^-30.

Unmarked work pays three multiplications at an attempt's first launch, and one byte in each offer to a worker. That was not measured.

## Wrong guesses

- "Nothing uses the node's id in a task's." `pause` found the owner by it, and a test failed. The series is now the node's number plus the ticket, so the owner is the node that leaves a small ticket. For a repeated series, every node is asked.
- "A look at a ref belongs to that ref." After an adoption the new ref had no look on record, so a second crash adopted the task with text that its parent did not have. The look now passes to the new ref.
- "Labels delete the report of a look, the table of new names and the test for printing." All three stay, as labels differ when a retry launches in another order.

## What is left

- A repeated text names two values if the retry's launch at that turn gives another. No design avoids both that and the second run: the retry can take the text before the value exists.
- A task that has taken `hex()` is another call, like one with a UUID among its arguments.
- After a retry in another order, a task that has kept text is another call, and one that has only hashed its refs is adopted with its old order. Both have failing tests.
- An adopted task's own `task_id` stays, as the engineer knows it by that.
