# An actor kept an old class setting

Subject: Actors and resources

**Found by** a model's reading of the fix that lets a call renew a script's class in its actor. Two cases still gave the first call's rate for ever.

**Cause.** Only built-in data had a digest, so a `Decimal` or a dataclass never seemed to change. And only the arguments' own pickle renewed the class, not the value of a ref among them.

**Fix.** Other data is compared by its fingerprint. The values of a call's refs renew too. By itself that would let an old ref set the class back, so a call carries what has changed since its refs were made, as a task's launch does, and the call's first pickle of a class counts.

**A regression,** found by a model tester. Once each pickle had its own globals, a caller's function no longer saw the actor's: its `STOCK["a"] -= 1` was lost. It now gets each that came with the actor's class, unless only the caller has changed that. An actor digests those as it starts. An *assignment* to one by a caller's function still stays in that function's copy. `test_a_callers_code_shares_the_actors_own_globals` shows it.

**Cost.** A call that is given refs checks their definitions, and is pickled twice if some have changed.

**Left.** A function in a ref's value keeps the globals that it was stored with, as in Ray.

**Test.** `test_a_call_has_the_clients_latest_class_settings`.
