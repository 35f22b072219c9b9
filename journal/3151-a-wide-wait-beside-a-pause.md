# A wide wait beside a pause

Subject: Holds, timeouts and races

A model tester found two bugs in `finish_in_order`, which answers a `wait` by the times at which results would have come with no debugger.

**Each result cost the whole list.** A marked job waited once on 40,000 children, and the first was at a breakpoint. Every other result made the node date and sort all 40,000 again. Its loop stood still, it was evicted after 16 to 20 s, and the paused task ran twice.

A long wait that could not end now remembers one result that it waits behind, and rests for 2 µs for each ref. It is looked through again when that result comes, or when the rest is over and something has changed. So a node spends a few percent of its time on it, at any width, and the answer is the same.

The exact form was considered first: skip a result that is dated after the rival. It needs every date to move only forwards, and an adoption or a late hold can move one back. A skipped look would then leave the wait open until the resume. With a rest, such a mistake costs 80 ms at 40,000 refs.

**Each wait named only the refs that were asked for.** An undebugged `wait` tells the worker of every ready ref, and the worker answers the next waits of a loop by itself. An ordered one did not, so a loop over 20,000 refs asked the node 20,000 times. It took over 20 s in place of 1.3, after a single catch and a detach, and failed its timeout.

A long ordered wait now names all that were ready as it began, up to the first rival in the list that may have been. The tester's job took 4.7 s after the detach, and 3.8 s undebugged, in one run of a development build on busy cores.

The tests are in `sim/src/scenes/widths.rs`. They count work by the bytes that are allocated, at two widths, which no load can change.
