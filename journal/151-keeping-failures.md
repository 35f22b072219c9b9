# Keeping failures, and running one again

Subject: Operating and security

## The problem

Twenty production orders could fail and leave no trace. The error went to one reader, and the call was freed with its last ref. Seeing it
again meant waiting with a `catch` for the next one.

## Who keeps a failure

| option | verdict |
|---|---|
| The control group | It would survive the node. But a bad deploy fails 40,000 tasks a second, and the voters save about 15,000 small rows. Not built. |
| The task's owner | It alone knows that an attempt was the last. But the owner of a top-level task is its client, and the record must outlive that. Not built. |
| **The node that ran it** | Chosen. It already has the call, the code and the argument values, so keeping them is a few reference counts. |

The price: a node's death takes its records, and it can only guess whether an attempt will be retried. It guesses from the attempt's number,
which errs towards listing one that was. A task that succeeds meets one `match` arm.

Only the task where an error began is kept. The worker says in the exception's pickle whether it is passing one on, and the node reads that
and the text without running the pickle. So no message changed, and a client describes an unread error with the same code.

## Bounds

Oldest first would let one loud error push out the rare one that somebody is looking for. So room is made in the largest group of user,
function and error type: by count for rows, and by bytes for arguments, whose loss leaves the row. Values are held by ref id, as twenty
failures that read one 100 MB table must cost 100 MB, even when the node has fetched it anew between them.

Only values that are on the node are kept. Fetching the rest would make a failure pull any amount of data across the cluster, and wait for
refs that are still pending. A replay that takes another path and reads one gets an error that says so.

## Replay

The debugger's client fetches the call and launches it as a marked job of its own, so it needs nothing new from agents.

The first plan restored the values under their old ids, as a saved job does. That is unsafe: the original's ref may still be pending, and a
node that had borrowed the replay's stand-in would give it to production. So every ref gets a new id, and its 16 bytes are replaced in the
arguments, the values and the function's pickle. `test_a_replay_touches_neither_the_original_nor_other_marked_work` holds such a ref.

Turning `stop_on_raise` on for the session would have made later, unrelated work stop too. Tracers do not know a task's job, so they stop
in any, and the session lets go of those outside a replay.
