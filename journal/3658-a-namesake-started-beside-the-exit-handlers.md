# A new actor started beside its namesake's exit handlers

Subject: Actors and resources

**Found** by a model tester. The new actor loaded a total that the old one had yet to save.

**Cause.** [A restart waits for the exit](3258-an-actor-is-over-when-its-process-exits.md), but a name was free as soon as its actor's owner let go. That owner is often a script that has gone, so it cannot do the waiting.

**Fix.** Each node tells the registrar of its named actors' processes, from their start to their exit. A name is not given again while one is there.

**Cost.** Two messages for a named actor. `remote()` of a namesake waits for the exit, which can take 70 s.

**Test.** `test_a_namesake_finds_what_it_saved`.
