# The debugger's old leads

Subject: Checks from outside, and users' trials

A model ran these again. None led to a change.

## A caller that timed out after a cut of 19 s

[On real machines](1220-five-hundred-machines.md), a `wait` twice timed out in a pause, on a node that had been cut off for about 19 s.
A channel ends after 15 s and the timeout was 4 s, so I guessed that the hold ends with the channel.

That was not borne out. A caller in `wait(timeout=4)` was cut off for 24 s, from 2 s after the stop, and its timeout fired in none of 12 cases.
They were a paused grandchild, a saved job, and a job whose submitter had exited and was retried; marked and caught; with one node cut off, or two with the caller's child among them.
A cut that begins before the hold arrives is a known limit, and may be what that run had. Its logs were not at hand, so **it is still not traced.**

## Scripts that still fail

| what the script expects | finding |
|---|---|
| `follow` finds a reader that was queued before an attach | The script is wrong. The attach moves that reader to the session's slots, so it starts. In each of three failing runs it had run, with production's slot still taken, so "already read" was true |
| An adopted task has its new ref's `task_id` | It keeps its own, as the manual says. The script's other check, a set's order, holds |
| Production uses a paused task's `memory=` | On a lone node it cannot, as that memory is never lent |
| A retried dispatcher's next order is not held | [Its messages are those of a twin](1023-a-new-key-is-no-proof.md) |

## Only read

A `follow` can pass a reader on a node that is just joining ([448](448-follow-misses-a-reader-on-a-new-node.md)). A node that hears of the step late could report a read that it still remembers.
That would narrow the window and not close it, and the case has never been seen, so it was not built. Nothing was tried for a step's 8 s beside a machine that loses packets.
