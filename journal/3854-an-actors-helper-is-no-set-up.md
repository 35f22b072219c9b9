# An actor's helper was taken for a shared set-up

Subject: Code, files and packages

**Found by** a model tester. An actor's helper object opened its output on first use. The next actor was refused that path, though the first had ended.

**Cause.** Only a flag on the actor's own instance was known to be in no other process.

**Fix.** A method that assigns only to its `self` is no set-up in an actor, unless that object can be reached from the globals of the running code. Plain calls would open the file once for each such object too. A module's one object still gives `StateError`, as does a search that passes 100,000 objects.

**Test.** `test_an_actors_own_helper_may_rewrite_an_earlier_actors_file`.
