# A setting on an actor's class was ignored

Subject: Actors and resources

**Found** by a model tester. After `Biller.DRY_RUN = True`, a new actor charged.

**Cause.** `@remote` gives a subclass, which took the assignment, and the instance is of the base.

**Fix.** An actor's process moves what was assigned to the base before the constructor runs, and a metaclass sends later assignments there.

**Not chosen.** Forwarding in the client too would change the user's undecorated class, and `monkeypatch` would delete the base's attribute as it undid its own. An instance of the subclass could not be pickled, or call `type(self)()`.

**Test.** `test_an_assignment_to_its_class_is_seen_through_self`.
