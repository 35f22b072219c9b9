# Channels: once and in order, over routes that change

Subject: Links and clients

## The problem

The runtime counts loans and owns tasks. A message that is lost or repeated breaks those counts, and repairing
that in every handler would double the runtime. TCP is not enough: a guest changes its gateway, and a cut link is
routed around, and in both cases bytes die in the old connection. So `net` promises that a batch arrives once and in
order, or that both sides hear `Lost` before anything new.

## Options

These were weighed on paper. Only the last was built.

| option | why not |
|---|---|
| End the channel whenever a connection ends | The death of a gateway would retry all of a client's tasks, and resume a session's paused ones. |
| QUIC, with connection migration | It migrates between addresses of one pair, not from one relay to another. A laptop reaches one TCP port. |
| Send again after a timeout | A peer that stalls for half a second is sent its whole window again, just when it is busiest. |
| **Go back when the receiver reports a gap** | Chosen. |

Every segment says how far its sender has got, an empty ping too. So a timer only ever sends pings, and data is sent
again only on proof that it was lost. A test holds this: 100 MiB queued for a silent peer puts exactly one window,
2 MiB, on the wire in ten seconds. Every segment behind a lost one reports the same gap, so reports carry the
sender's *round* and only the first of a round counts.

## Acknowledgements wait

They ride on traffic, or leave at the next 125 ms tick, or at once after 256 KiB. The other way is one constant
(`ACK_AFTER_BYTES = 1`). With `examples/speed.rs`, both nodes pinned to one core of a busy machine, three alternated runs:

| µs a round trip | lazy | at once |
|---|---|---|
| 1 message of 128 bytes | 24.3, 24.9, 22.5 | 49.3, 47.4, 48.9 |
| 64 of 128 bytes | 31.9, 35.0, 32.7 | 60.3, 57.3, 52.5 |
| 16 of 10 KiB | 340, 354, 313 | 422, 436, 407 |

An immediate acknowledgement is a second write and a second wake-up, and doubles the cost of a small exchange.

## Lives

Each side numbers its own lives of a channel, and a segment names both. That alone leaves two holes, both in the
first round trip, while the sender does not yet know the receiver's number:

1. B reads A's first batch and ends the channel. A never saw the acknowledgement, sends the batch again, and B reads it
   twice. So B remembers the highest life of A's that it has ended.
2. As before, but B then writes to A. A takes B's new life for its first, and reads on as if B still knew what A had
   said. So every segment carries that remembered number, `ended`.

The seeded test (`crates/net/src/peers/tests.rs`: 3,300 runs with loss, repeats, reordering, resets and outages) passed at the first
try, which proved little. Planting the first fault failed it at once. Planting the second, **it still passed**: it
checked the order of what was read, and not what the two sides believed. It now also checks that nothing is read from
a sender that has voided the reader's current life, and catches both.

## What silence costs

A channel is pinged after 3 s of silence and lost after 15 s. If two nodes did that for ever, no link would ever
close, and a large cluster would drift towards a full mesh. So they stop after a minute without data: eviction covers
them, and a node without a lease wakes all its channels again. Channels with guests never sleep, because nothing else
finds a dead guest. The price is that a gateway keeps a link to every node that its guests have spoken to.

A stale marker can name a guest that left long ago, and marked work waits for its answer. Fifteen seconds was too long
for that. A gateway now remembers goodbyes and answers for those guests at once, and a guest that has never answered
and is in no directory is lost after 2.5 s.

On 48 real nodes (one host), the median node had 12 sockets at rest, 49 after 3,000 jobs of nine tasks, and 12 again
128 s after the client had left. The next jobs then ran on the sleeping channels.
