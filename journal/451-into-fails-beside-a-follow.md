# `into` fails if a `follow` is waiting for the same child

Subject: The marker, steps and `follow`

**Found** by a tester's load with a checker (model-made), on 0.4.0.

**How it showed.** `ValueError: a later step is to stop the same task`, from the later step.

**Cause.** An attempt had room for one step at its entry, and a second displaced the first.

**Fix.** The earlier steps are kept (`also_at_entry`). At the pause the agent reports the stop once for each, all together, and the session lands each on it. If the latest step is cancelled first, the one before takes its place.
A landing that nobody has collected stays in the queue for `wait`. Two steps for one task that its owner has yet to send still displace each other, and the error is then true.

**Wrong guesses.** I first took all of the attempt's `landings` while it had an `entry`. The step that comes in a marker is not among them, and a slow start clears `entry`. Then I had the tracer report
the second landing, which needed the simulation's oracle to be taught about it. Longer runs showed that the engineer could move the thread between the two reports, and that a cancelled step took the other's stop with it.
So the agent now makes both reports, and the oracle is as it was.

**Left.** Seed 5000043964 still moves the thread between the two messages. The `into` then lands later in the right task, with the reason `pause`.

**Test.** `test_into_lands_in_a_child_that_a_follow_waits_for`, which fails on 0.4.0.
