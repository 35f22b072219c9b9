# Many waiters for a resource

Subject: Actors and resources

A model tester got a node evicted in two ways, and a profile showed a pass over all waiters for each event in both.

**Beside a paused holder.** A paused task held one of four GPUs, and another client launched 30,000 GPU tasks. Each arrival and each release set the pace of every waiter again. The agent now keeps the slowest holder of each resource, paces only the attempt that has changed, and goes through the waiters when a pause begins or ends. The batch took 2.3 s, where the node was evicted after 21 to 29 s.

**With no debugger.** A client left with 50,000 tasks waiting, each for its own amount. Removing one searched every amount's queue, and each release sorted them all. `resources/waiting.rs` now finds an attempt's queue directly, and keeps the queues in the order of their oldest attempts. A release is offered to the oldest 64. The rest get what is left at the ledger's look, every 100 ms, which is the cost: a small demand behind 64 other amounts that do not fit can wait that long.

What is left: that look still visits each amount once, and the agent still visits each holder at a release while any work here is debugged.

The tests are in `sim/src/scenes/widths.rs`.
