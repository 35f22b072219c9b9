# Journal

Why hopstep is built as it is: each problem, the options, what was measured, and the wrong guesses. Models wrote these
entries, each as things stood at the time. The [manual](../README.md#manual) has the present behaviour and figures.

The *starting design* is the sketch that the work began from, and the *interface* and *promises* are what it had to meet.
The *nested benchmark* is a job of a root, 4 children and 12 leaves, and the *flat* one launches single tasks from a client.

- 01 [How debug context travels](01-the-marker.md)
- 02 [Who owns a ref, and how it survives](02-ownership-and-refs.md)
- 03 [Stopping the right timers](03-holds.md)
- 04 [Never running a paused task twice](04-adoption.md)
- 05 [Where a small task's time goes](05-scheduling-and-wake-ups.md)
- 10 [Channels: once and in order, over routes that change](10-channels.md)
- 11 [Links: no task of their own, and a receipt in every frame](11-links.md)
- 12 [Telling a dead node from a dead gateway](12-gateways-and-suspicion.md)
- 13 [Comparing pickles](13-comparing-pickles.md)
- 15 [Old and empty disks: one Raft id for each name, and a floor](15-old-disks.md)
- 16 [Eviction: heartbeats to every voter, and two rounds](16-eviction.md)
- 17 [The join storm](17-join-storm.md)
- 18 [The store: what reaches redb, and when](18-the-store.md)
- 20 [Rings or sockets between a node and its workers](20-rings-or-sockets.md)
- 21 [How `hopstep up` finds ports, processes and readiness](21-local-clusters.md)
- 22 [The node's loop and its processes](22-the-nodes-loop.md)
- 25 [One slot, many threads](25-one-slot-many-threads.md)
- 26 [Interrupting one task in a shared process](26-interrupting-a-task.md)
- 27 [Pickling values, functions and exceptions](27-pickling.md)
- 28 [Shipping code](28-shipping-code.md)
- 30 [Getting events from CPython without slowing the code](30-tracing-events.md)
- 31 [A stop is a record, and the thread only parks](31-a-stop-is-a-record.md)
- 32 [Looking at values without changing the job](32-looking-without-touching.md)
- 35 [The session has one way to wait](35-one-way-to-wait.md)
- 36 [`StillWaiting` asks before it vouches](36-still-waiting.md)
- 37 [What the first end-to-end debugger tests found](37-first-integration.md)
- 40 [Both front ends run on one stream of events](40-front-ends-on-one-stream.md)
- 41 [The debugged script's process, and what leaving does to it](41-the-script-and-leaving.md)
- 42 [One Step Into button, two meanings](42-step-into-in-an-editor.md)
- 43 [What a real editor found that the protocol tests did not](43-trying-the-front-ends.md)
- 45 [The Kestrel workload: its shape, and a check that the generator can afford](45-kestrel-workload.md)
- 46 [Counting all the CPU, and timing steps honestly](46-kestrel-measuring.md)
- 50 [The simulation, and what it found](50-simulation.md)
- 55 [A check from outside](55-independent-check.md)
- 65 [Waiting in a client](65-waiting-in-a-client.md)
- 66 [Large values](66-large-values.md)
- 67 [Threads or greenlets for blocked tasks](67-threads-or-greenlets.md)
- 68 [Cold workers, and gaps that were left](68-cold-workers-and-what-was-left.md)
- 70 [A new user's trial](70-new-user-trial.md)
- 75 [What the code assumes, held against the sources](75-assumptions.md)
- 76 [Fuzzing the parsers and the state machines](76-fuzzing.md)
- 80 [A design review](80-design-review.md)
- 85 [The debugger's cost in instructions](85-instruction-counts.md)
