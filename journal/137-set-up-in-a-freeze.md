# Set-up in a freeze

Subject: The marker, steps and `follow`

## The problem

Once [stalls got no credit](135-a-clock-for-each-result.md), the fault run lost a race. All machines froze for 5.5 s just after a parent had launched a 2 s task
and a 50 ms one. The slow one was waiting for its worker, so its clock stood still. The quick one's call lay in a socket, and was charged. Both started together, and the slow one won.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Set-up holds timers, but does not count in a race's order | A debug worker that imports pandas would lose to a warm one, with no fault at all. |
| A fixed cap on what set-up earns | No figure is above every import and below every freeze. |
| **Set-up earns only while the node's loop runs** | Chosen. It also covers conditions and slow tracing. |

A node beats every 20 ms while the debugger is at work on one of its attempts, and at no other time. A beat that is over 100 ms late charges the gap to those attempts.
It is 60 lines, against the 757 that credit for stalls had needed, as it asks nothing of the worker or of another machine.

## What is left

A worker that is frozen alone during set-up looks like a slow import, and is credited.
