# Subscribers that rest

Subject: Links and clients

## The problem

A node subscribed to a session for the rest of that session's life. The benchmark's engineer touches nearly two nodes a second,
so in ten minutes most of 800 nodes would get each edit, and each would wait for any of them that was frozen.
No run of a minute shows this. It came from multiplying the rates, and was then provoked: run one marked task on each of 200
nodes, wait 95 s for the debug workers to be reaped, and edit a breakpoint 40 times (one host, one run each).

| | answers to each edit | median `break_at` |
|---|---|---|
| before | 200 | 23 ms |
| after (e8cfc45) | 0 | 0.3 ms |

Both then stopped 40 of 40 new tasks on those nodes.

## Why it takes two messages

A node with none of a session's work drops its breakpoints at the next edit and says `Resting`. That needs no timer. My first
design ended there, and had a hole, found on paper. Edit 6 is in flight when the node rests on edit 5. A task wakes the node,
which takes 6 for the answer to its new `Subscribe`. Meanwhile edit 7 returns without waiting for a node that the session
believes to rest, and a task misses its breakpoint. So the session answers `Rest`, and the node uses nothing sent before that.

## What is left

The channel stays, with a ping every 3 s, because nothing else tells a node that a guest has died. Sixty old sessions on 800
nodes would make 16,000 pings a second. The gateway could answer for its guests instead. That was not built, but see [64](64-packets-that-carry-no-work.md).
