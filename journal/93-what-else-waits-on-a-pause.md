# What else waits on a pause

Subject: Holds, timeouts and races

[Holds](03-holds.md) follow waits and arguments. This went through the stated limits of "its callers wait", and asked of each whether
the timer would have fired with no debugger too.

| limit | verdict |
|---|---|
| A machine on the result's way is silent as the pause begins. | The result could not have passed it either. Not a fault. |
| The parent is waiting only for another child. | The `get` does not wait on the pause until the parent does, and is held from then. Not a fault. |
| The parent is blocked by back-pressure. | A fault, and wider than stated. |
| Cancelling does not reach a paused task whose parent is lost. | A fault. The cancellation was not remembered, so the task ran on after its resume. |

## Back-pressure

Tasks that wait on a paused one counted towards a node's overload. So a pause blocked their launcher with its callers' timers running,
and also any other wide launcher on that node. Reading for the same kind of fault found the limit of 4,096 tasks under way: that many
readers of one paused result kept every new job from starting. Three tests on real processes showed all three.

Only the last option was built.

| option | why not |
|---|---|
| Held tasks do not count at all | A loop that passes a paused ref to new tasks would grow its node without end. |
| Hold a blocked launcher if any of its children is held | It would stop timers that overload alone fires, and unrelated launchers would still block. |
| **Two allowances of the same size, for held and for other tasks** | Chosen (c3c9d65). A launcher is blocked by one or the other, which says whether it waits on the pause. The bound on memory doubles. |

The same goes for tasks under way, so a node now starts jobs until 8,192 are. Past that the pause does keep jobs queued, and their
timers run. Each blocked task keeps a thread, so some bound must stay.

## A hold that outlived its task

Seed 6263094 timed a task out after 26 s with no leader, and the check was suspected. The check was right. A paused task's machine
died, and its hold stood "until the next attempt has spoken". With nobody evicted, that attempt went to the same dead node. So a
caller's timer stood still for 26 s with nothing paused. Its `get` would have timed out with no debugger, so it then sat out its full 24 s on values
that had all come. A task that began after the outage waited for it, and ran out of time.

Handing those values over, or timing out at once, would have passed the seed. But the first changes what the job returns, and the second charges the callers
less than an undebugged run does. Instead the hold ends when the session approves the retry, unless a task below is still paused
(8c109d2). With that patch on 65dfb47, the seed passes under the same faults. Until a silent machine is given up its holds do stand, as it
may only be cut off.

The opposite gap was there too. A saved job's next owner has heard of no pause, so its readers' timers ran until the adopted attempt reported.
The session's answer now sets the hold either way (0a5d47b). I found this while looking for the cause of one `job.result` that timed out in a pause, in a
fault run with slow and lossy links. Its record does not show whether this was the cause.

## A ref with two sources

After an adoption, a ref could wait for the retry's value while its old owner still reported on it. The old owner's "normal" then restarted the timers of
a task that was waiting on a pause. It looked like a task that was never placed, and I first searched the queues. A pace now
counts only from the peer that is to send the value (8fdd63f).

## Cancelling

| option | why not |
|---|---|
| The owner sends it to the survivors that it knows | It knows none if the cancellation comes before the loss is detected, which is the likeliest order. |
| The session cancels every stop below the task | That would also end tasks whose parents had finished, which a cancellation leaves alone with no debugger. |
| **The session relays it, and it ends only what has lost its parent** | Chosen (ee2e255). A node remembers it, in case it hears of the loss later. An adoption clears it. |

The session relays it only if a recent stop is below the task, so cancelling many marked tasks costs one message each.

## The flat benchmark that does not end

`nested.py --workload flat --depth 64` did not end within 40 s in 3 runs of 4, on a busy host. It is not a hang, as
[72](72-going-wide-again.md) argued but did not show. In three runs of its open loop at 50,000 tasks a second, the list of pending refs
grew to about 196,000, and then shrank by under 200 a second. In 17 of 18 samples at least 99% of those refs were ready.

The control was a stand-in runtime whose tasks finish at once and whose `wait` takes the first ref and copies nothing. It did not
end either, in three runs with one stall of 50 to 200 ms: 162,000 to 167,000 were still pending after 11 s. The loop copies its whole list to retire
one ref. Building the list that `wait` must return takes about 40% of such a pass, so hopstep has less slack than the stand-in, but no runtime can catch up.

## Jobs beside a killed node

[63](63-work-for-a-silent-node.md) left a p99 of 124 ms against 91. My guess was that interrupting the dead node's orphans makes the
others fork and warm new workers. Three kills of one node in 8 were followed by 0, 1 and 0 forks, so that is not it. The host was too busy to time
anything, and the difference remains unexplained.
