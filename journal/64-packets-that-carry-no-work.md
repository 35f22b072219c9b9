# Packets that carry no work, and no machines to try it on

Subject: Links and clients

## The problem

On [50 machines](62-fifty-machines.md) a short task cost about 900 µs, mostly in tunnels that are paid by the packet. With sessions,
job p99 also crept from 70 to 150 ms. The plan was to fix what reading could find, and then run on 16, 64 and 800 machines.

**Seven requests for 6 to 18 machines were refused, over an hour and a half.** So none of this has run on a real network.

## What was changed (d1b59e9)

**A bare acknowledgement draws no receipt.** On a quiet link one exchange was four writes: the task, its result, the channel's
acknowledgement, and the link's receipt for that. On 32 nodes with 613 empty tasks a second, in a network namespace of their own,
development builds of that commit and its parent, side by side:

| TCP segments a second | at rest | under load | for each task, above rest |
|---|---|---|---|
| before | 1,169, 1,155, 1,167 | 5,488, 5,627, 5,585 | 7.2 |
| after | 1,170, 1,164, 1,164 | 4,859, 4,883, 4,875 | 6.0 |

**A resting subscriber is pinged once a minute**, not every 3 s, and a session pings only the nodes that it watches. By arithmetic
that takes 60 old sessions on 800 nodes from 16,000 pings a second to 800.

These pings grew with every node that a session had used, and so did its debug workers, which each edit woke until 7f7ea82. Both
would make p99 creep, but that is a guess. On 128 local nodes p99 still doubled during the run, while the host's load average rose past 140.

## What was not built

Counted from the code, an `into` with its locals crosses the network 16 to 22 times in a large cluster. Four to six of those
fetch the session's breakpoints for the child's node.

| option | why not |
|---|---|
| A child that stops at its entry starts without them | It would miss a logpoint on its first line. |
| The owner sends its own copy with the task | An edit could return while a node that the session has not heard of holds the old one. The owner would have to name that node before it acknowledges any edit. That is a new protocol for a quarter of the hops, with no network to measure it on. |
| Heartbeats half as often in a large cluster | It would spare one-core voters 800 beats a second, and shorten the stall that a node survives. Their cost through tunnels is unknown. |

## A run that collapsed

The timetable's one trial on 800 local nodes never got going. The load average passed 1,600, the benchmark was 48 s late, and
channels timed out, so that the paused task ran again. I feared a storm of detours and redials that feeds itself. But 480 nodes
on 12 quiet cores ran well, and 400 that were squeezed onto one core for 12 s, with a client killed, were back at rest within 6 s and
evicted nobody.

The likelier cause is that the script had put all its nodes in one session, which Linux schedules as one group against the host's
other work. It now gives each its own, and passed on 128 nodes. It was not run again on 800, so the cause is not proved.

## The miss at 256 nodes

A task there had cost 1.8 times the CPU that it does on 8 nodes. It now costs 1.05 to 1.3 times. But the first runs shared their
cores and these did not, so the code may deserve none of the credit.
