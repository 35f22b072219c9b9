# Links: no task of their own, and a receipt in every frame

Subject: Links and clients

## Who polls a socket

A node's thread must move about 100,000 small messages a second, and most of a message's cost is the system call and
the wake-up around it. The usual tokio shape, a reader and a writer task for each connection with queues between, adds
two hand-overs to each batch. It was not built. Instead each link has a waker that puts it on a list, and the driver's
own task reads the links on that list. `flush` encrypts and writes in place: one write for each link and turn.

With both nodes on one core, a round trip of one 128-byte message takes 22.5 to 24.9 µs, and one of 64 such messages
31.9 to 35.0 µs (`examples/speed.rs`, three runs on a busy 32-core EPYC virtual machine). On two cores the same took 85
and 95 µs: waking another core costs more than all the work.

The price is that a `Net` is deaf while its driver does not poll it. That is also the right meaning: a node whose driver
is stuck is not alive. Handshakes of callers are the exception. They run on the listener's thread, so that hundreds of
nodes joining at once cannot stall a driver, and the finished socket then moves to the runtime that will use it.

The first version wrote at the end of every poll. Reading the node's driver showed that it polls until nothing is left
and only then places tasks, which made two writes a turn. A poll now leaves the write to a `flush` that is due.

## A handshake

I had trusted the libraries' defaults. A profile of a hundred nodes joining at once then showed three quarters of all CPU
in P-384 arithmetic. Changing the certificates gave less than expected, and a second profile showed why: the key exchange
had the same default. Both sides of one handshake on one core, three runs each:

| certificates | key exchange | ms |
|---|---|---|
| P-384 | P-384 | 7.54, 7.66, 7.48 |
| P-256 | P-384 | 2.75, 2.71, 1.73 |
| Ed25519 | P-384 | 2.80, 2.71, 2.75; and 1.74, 1.74, 1.78 beside the next row |
| **Ed25519** | **X25519** | 0.54, 0.72, 0.54 |

It matters beyond start-up, because a step's first packet on a cold link waits for a handshake.

## Reading

rustls asks the kernel for 4 KiB at a time, so there is a 32 KiB buffer beneath it. Without it (`READ_BYTES = 1`), in µs:

| round trip | with | without |
|---|---|---|
| 1 × 128 bytes | 24.3, 24.9, 22.5 | 25.8, 23.7, 26.7 |
| 64 × 128 bytes | 31.9, 35.0, 32.7 | 47.1, 33.4, 47.9 |
| 16 × 10 KiB | 340, 354, 313 | 500, 321, 746 |

It won two rounds of three and drew the other, with the machine's load above its core count. That is weak evidence,
but the buffer is one line. A 100 MiB value took 0.64 to 1.27 s there and back. It is copied when it is encoded, put
together from its chunks and decoded, each time into fresh pages; that has not been tuned.

## Noticing a cut

Hearing from a node says nothing about whether it hears us, and a relay has no channel of its own whose silence would
tell it anything. So every frame carries the count of frames that its sender has read. Frames without a receipt for
600 ms mean a cut, in either direction, and an idle link needs no traffic at all.

The node then sends through a third, checks that detour with echoes, and tries another relay every 700 ms until one
works. The first echo tells the far side to take the same way back, which saves its own 600 ms. From the cut until a
message had gone each way, through a proxy on loopback, five runs each:

| cut | ms |
|---|---|
| both ways | 783, 757, 757, 849, 633 |
| one way | 756, 759, 757, 756, 634 |

Two traps were found on paper:

- If a relay also took detours, its own link to a dead node would stall, it would pick a relay, and so on until the
  whole cluster was dialling. Only a path that carries a node's own or its guests' packets takes one.
- If any relayed packet made its receiver take a detour, two busy nodes would keep talking each other back into one
  after the link had healed. Only an echo does.
