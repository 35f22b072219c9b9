# Two actors answered to one name

Subject: Actors and resources

**Found** by a model tester. A named actor's machine was cut off with a client. The majority declared the actor dead and gave its name to another, and both sold the same seats for 12 s.

**Cause.** Only an actor with restarts left needed its node's lease to answer. But a name, `kill` and `ActorDiedError` all rest on the eviction too.

**Fix.** Every instance takes and answers calls only under a lease. Requiring it of named actors alone would leave `ActorDiedError` false for the rest.

**Cost.** With no majority every actor waits, a `Queue` too, and after 15 s its calls raise `ActorUnavailableError`. A lease fences answers, and not a running method's effects.

**Test.** `one_that_cannot_restart_answers_only_under_a_lease_too`, in `crates/sim/src/scenes/mailboxes.rs`.
