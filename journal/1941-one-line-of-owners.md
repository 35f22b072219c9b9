# A ref with two owners at the end of its line

Subject: Refs and large values

**Found by** a model, in scenes ([106](106-receipts-for-returned-refs.md)). A ref that was returned a second time passed to that caller too, if the first was silent or evicted. Either could then run its call.

**The earlier entries were wrong about the way in.** They name an adopted task that answers two callers. By reading, neither an adoption nor a saved job's next owner gets a second copy of a verdict with refs in it. The scene sends one by hand.
A probe in `add_returned_ref` saw no second line in 60,000 seeds.

The exception had another use, which nobody had noted. A pending ref inside a returned ref's value is sent again when a later owner asks in the place of an evicted one. That is one line, and needs no guess about silence.

**Fix.** `would_fork` lets a ref pass a second time only in that case. So a second caller always gets a loan.
The old rule also failed the other way: if the later owner heard of the eviction first, the inner ref was only lent, and then dropped.

**Tests.** The scene `a_ref_that_an_adopted_task_returns_to_two_callers_is_not_read_on_the_doomed_ones_receipt` no longer expects a panic.
`a_ref_passes_to_no_second_caller_though_the_first_is_silent_or_evicted` and `a_ref_inside_a_value_passes_with_that_round_an_owner_whose_eviction_is_not_yet_known` are new, and were not run on the old code.
