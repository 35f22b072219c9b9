# A stop was shown before the attach had found its copy

Subject: Adoption and second copies

**Found by** the simulation (1001007928 and 1002003664 at 7fa9dcc3), and traced by a model.

**Cause.** The round that keeps copies still began at the pause, and went to the nodes that had the session's work then. A leftover is found only by the attach's sweep, which came later.
In one seed its node joined after the round. In the other a dead node held up the sweep, and the stop did not wait.

**Fix.** A stop that may have copies waits for its job's sweep, and a new round follows that. The first idea was a new round for each new subscriber, which would have missed the second seed.

**Cost.** Beside a silent node, such a stop waits for as long as the attach does.

**Test.** `it_is_shown_only_after_a_round_that_follows_its_attachs_sweep`, in crates/session.
