# Telling a dead node from a dead gateway

Subject: Links and clients

## The problem

A session has one connection, and must report a lost machine within 5 s without the control group. But a frozen
gateway, a gateway that is cut off from the rest, and a cut link all look just like the death of the node that it
watches. A false report ends a step that would have landed.

## What was chosen

Rather than work out who is at fault, every layer tries another way well before the 3 s are up:

| after | who | does |
|---|---|---|
| 0.6 s | the gateway | routes around its link |
| 1 s without a receipt | the guest | moves to another gateway |
| 1.5 s of a node's silence | the guest | moves even though its gateway answers |
| 3 s | the guest | suspects the node; at 3.75 s if [the silence may be its gateway's](#a-gateway-that-had-just-taken-over) |

The alternative to the third row was for a gateway to tell its guests that it is isolated. But it cannot tell a
minority's side from a cluster with no majority at all, where every guest would then wander. A move loses nothing, so
guests simply try. The cost is that one frozen node makes the guests that talk to it change their gateway once or twice.

A guest dials a new candidate every quarter of a second while the earlier ones go on trying, and keeps the old link
until one has answered. So a frozen candidate costs 0.25 s and not a timeout, and on a one-node cluster a stall is
simply waited out.

A refused connection should mean death at once, but a firewall refuses too. So the gateway takes a detour, and only
the relay's second refusal is reported. That costs about 0.4 s.

## Measured

Four nodes in one process, on loopback, with a proxy to cut links; five runs each, in ms.

| fault | until | runs |
|---|---|---|
| gateway killed | a message has gone each way | 33, 34, 9, 11, 23 |
| gateway frozen | the same | 1099, 1031, 1111, 1024, 1122 |
| the gateway's link cut | the same | 822, 773, 824, 782, 863 |
| watched node killed | `Suspected` | 451, 401, 337, 408, 491 |
| watched node frozen | `Suspected` | 2964, 2922, 2860, 2919, 3015 |
| it and the gateway frozen | `Suspected` | 2967, 3004, 2854, 2879, 3012 |

## A gateway that had just taken over

In [seed 445](117-a-fifth-check.md) a session reported healthy n4 lost, 2.77 s after n2 went deaf. A session whose gateway was in doubt needed a ping unanswered for 3.26 s.
So I had guessed wrong that it was still on n2: almost surely its gateway was answering, and had been for the 0.5 s that made it a judge. The record lists addresses and not
connections, so it cannot tell which of two cases this was. Each has a test on sockets, which failed 3 times of 3 before 0332263.

| case | now |
|---|---|
| The gateway had just taken over. It takes 0.6 s to begin a detour, and 0.7 s to change a relay | It is a judge only 1.5 s after the last doubt of a gateway |
| The gateway was sound, but its way to the node was not. The session's own shortcut to that node was never asked | After 1 s of silence the shortcut is pinged, and its receipt speaks for the node |

Either raises the wait to 3.75 s, and no further. A step must still fail if nothing gets through, and a session waits 4 s for a probe's verdict. So a gateway
that is out of order for longer than that still gets a healthy node reported. A move that the guest makes only to try elsewhere is no doubt, or every frozen node would be reported late.

Not built: making the silent node the next gateway. That takes three round trips, and puts sessions on the nodes most likely to fail.

## Two guests that move at once

A guest that moves tells its peers. I took that, with the control group's directory as a last resort, to be enough. Then a
test of random cuts and stalls (`crates/net/tests/sockets/crowd.rs`), which has no directory, lost the channel between its two guests
in 9 runs of 32: both had moved, and each had told the other's old gateway. That is no rare case. A script and its
session often share a gateway, and if that node also led the control group, the directory is gone just when it is needed.

Now a ping for a silent guest is also copied to a random node that the sender speaks to, and a node passes a packet for a
guest that is not its own on to where it last heard from it. The nodes that run a job have heard from both. The same test then
passed 33 runs of 33.

## Our own sleep

A laptop that wakes would find every peer overdue. Instead of a special case in each timer, the network's clock never
advances by more than one tick and a quarter of a second at a time, and sockets are read before timers run.

## Whose id

A guest's id must be the same at every gateway, and no two gateways share a table. Had the guest simply named it, any
engineer could have taken over another's channels. It is the hash of the guest's certificate and a nonce, which each
gateway works out for itself and writes over whatever the guest's packets say.
